package org.keelrow.sim;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import org.keelrow.protocol.party.core.Requests;

/**
 * Loads the project's classes again, with every id that {@link Requests} makes cut to eight bits.
 */
final class ShortIds extends ClassLoader {
  ShortIds() {
    super(ShortIds.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("org.keelrow.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] code =
          name.equals(Requests.class.getName()) ? cut(in.readAllBytes()) : in.readAllBytes();
      return defineClass(name, code, 0, code.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] cut(byte[] requests) {
    return ClassFile.of()
        .transformClass(
            ClassFile.of().parse(requests),
            ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("idOf"),
                (code, element) -> {
                  if (element instanceof ReturnInstruction) {
                    code.loadConstant(0xFFL).land();
                  }
                  code.with(element);
                }));
  }
}
