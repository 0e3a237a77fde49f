package org.keelrow.cli.reference;

import com.sun.source.util.JavacTask;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** Parses the project's source with the JDK's compiler. */
final class Sources {
  private static final Path ROOT = Path.of("..");

  private Sources() {}

  static List<Path> of(String module) throws IOException {
    try (Stream<Path> files = Files.walk(ROOT.resolve(module, "src/main/java"))) {
      return files.filter(file -> file.toString().endsWith(".java")).sorted().toList();
    }
  }

  static List<Path> of(Class<?> type) throws IOException {
    String file = "src/main/java/" + type.getNestHost().getName().replace('.', '/') + ".java";
    try (Stream<Path> modules = Files.list(ROOT)) {
      return modules.map(module -> module.resolve(file)).filter(Files::exists).toList();
    }
  }

  static void scan(List<Path> files, TreePathScanner<Void, Trees> scanner) throws IOException {
    var compiler = ToolProvider.getSystemJavaCompiler();
    try (var manager = compiler.getStandardFileManager(null, null, StandardCharsets.UTF_8)) {
      var units = manager.getJavaFileObjectsFromPaths(files);
      var task = (JavacTask) compiler.getTask(null, manager, null, null, null, units);
      Trees trees = Trees.instance(task);
      task.parse().forEach(unit -> scanner.scan(unit, trees));
    }
  }
}
