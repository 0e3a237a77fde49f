package org.keelrow.world;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ConstantPoolBuilder;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Rewrites classes as they load, so that their clock, threads, sockets and disk are simulated. */
public final class Binder implements ClassFileTransformer {
  public static final Object PROCEED = new Object();

  /** These are native or constant, and have no body to hook. So their uses are rewritten. */
  private static final Map<String, Class<?>> REDIRECTED =
      Map.of(
          "java/lang/System.nanoTime", Time.class,
          "java/lang/System.currentTimeMillis", Time.class,
          "java/lang/Thread.currentThread", Threads.class,
          "java/lang/Runtime.maxMemory", Programs.class,
          "java/util/ImmutableCollections.SALT32L", Chance.class,
          "java/util/ImmutableCollections.REVERSE", Chance.class);

  private static final List<Class<?>> HOOKS =
      List.of(
          Time.class,
          Threads.class,
          Monitors.class,
          Chance.class,
          Programs.class,
          FileCalls.class,
          Rocks.class,
          Libraries.class,
          Votes.class,
          Weather.class);

  private static final List<String> TIMED_JDK =
      List.of(
          "java/util/",
          "java/time/",
          "java/net/",
          "sun/net/",
          "sun/security/",
          "java/lang/VirtualThread",
          "java/lang/Process");

  private record Site(String signature, Method hook) {}

  private final Map<String, List<Site>> sites = new HashMap<>();
  private final ClassFile files =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader())
                  .orElse(_ -> ClassHierarchyResolver.ClassHierarchyInfo.ofInterface())
                  .cached(ConcurrentHashMap::new)));

  private Binder() {
    for (Class<?> hooks : HOOKS) {
      for (Method method : hooks.getDeclaredMethods()) {
        if (method.getAnnotation(Hook.class) instanceof Hook hook) {
          for (String target : hook.value()) {
            int dot = target.indexOf('.');
            sites
                .computeIfAbsent(target.substring(0, dot), _ -> new ArrayList<>())
                .add(new Site(target.substring(dot + 1), method));
          }
        }
      }
    }
  }

  public static void premain(String arguments, Instrumentation jvm) throws Exception {
    for (Class<?> hooks : HOOKS) {
      Class.forName(hooks.getName());
    }
    Class.forName(World.class.getName());
    var binder = new Binder();
    // Classes that load during a rewrite are not offered for one, so the first loads them all.
    jvm.addTransformer(binder, true);
    jvm.retransformClasses(Thread.class, CompletableFuture.class);
    List<Class<?>> loaded = new ArrayList<>();
    for (Class<?> each : jvm.getAllLoadedClasses()) {
      String name = each.getName().replace('.', '/');
      if (jvm.isModifiableClass(each) && (binder.sites.containsKey(name) || isTimedJdk(name))) {
        loaded.add(each);
      }
    }
    jvm.retransformClasses(loaded.toArray(Class<?>[]::new));
    for (String hooked : new TreeSet<>(binder.sites.keySet())) {
      // A class that has been renamed must not go unnoticed.
      Class.forName(hooked.replace('/', '.'), false, ClassLoader.getSystemClassLoader());
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      Class<?> old,
      ProtectionDomain domain,
      byte[] bytes) {
    boolean isJdk = loader == null || loader == ClassLoader.getPlatformClassLoader();
    if (name == null || (isJdk && !isTimedJdk(name) && !sites.containsKey(name))) {
      return null;
    }
    try {
      return rewrite(name, files.parse(bytes), isJdk);
    } catch (RuntimeException | Error e) {
      throw World.abort("cannot bind " + name, e); // The JVM would load the class unchanged.
    }
  }

  private static boolean isTimedJdk(String name) {
    for (String prefix : TIMED_JDK) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private byte @Nullable [] rewrite(String name, ClassModel model, boolean isJdk) {
    List<Site> own = sites.getOrDefault(name, List.of());
    for (Site site : own) {
      if (model.methods().stream().noneMatch(method -> matches(site, method))) {
        throw new IllegalStateException("it has no method " + site.signature);
      }
    }
    boolean redirects = false;
    for (PoolEntry entry : model.constantPool()) {
      redirects |= entry instanceof MemberRefEntry member && standIn(member, isJdk) != null;
    }
    if (own.isEmpty() && !redirects) {
      return null;
    }
    return files.transformClass(
        model,
        (out, element) -> {
          if (element instanceof MethodModel method) {
            var rewrite =
                new Rewrite(
                    method, own.stream().filter(site -> matches(site, method)).toList(), isJdk);
            if (rewrite.isNeeded()) {
              out.transformMethod(method, MethodTransform.transformingCode(rewrite));
              return;
            }
          }
          out.with(element);
        });
  }

  private static boolean matches(Site site, MethodModel method) {
    return method.code().isPresent()
        && !method.flags().has(AccessFlag.BRIDGE)
        && method
            .methodName()
            .stringValue()
            .concat(method.methodType().stringValue())
            .startsWith(site.signature);
  }

  private static @Nullable ClassDesc standIn(MemberRefEntry member, boolean isJdk) {
    return standIn(member.owner().asInternalName(), member.name().stringValue(), isJdk);
  }

  /** The JDK's locks go by the thread that really runs. */
  private static @Nullable ClassDesc standIn(String owner, String name, boolean isJdk) {
    Class<?> standIn =
        owner.startsWith("java/") ? REDIRECTED.get(owner.concat(".").concat(name)) : null;
    return standIn == null || (isJdk && standIn == Threads.class) ? null : describe(standIn);
  }

  private static ClassDesc describe(Class<?> type) {
    return ClassDesc.ofDescriptor(type.descriptorString());
  }

  private record Rewrite(MethodModel method, List<Site> hooks, boolean isJdk)
      implements CodeTransform {
    boolean isNeeded() {
      return !hooks.isEmpty()
          || method.code().stream()
              .flatMap(CodeModel::elementStream)
              .anyMatch(old -> redirect(old) != old);
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      code.with(redirect(element));
    }

    @Override
    public void atStart(CodeBuilder code) {
      hooks.forEach(site -> call(code, site.hook));
    }

    private CodeElement redirect(CodeElement element) {
      var pool = ConstantPoolBuilder.of();
      return switch (element) {
        case InvokeInstruction call when standIn(call.method(), isJdk) instanceof ClassDesc to -> {
          MethodTypeDesc type = call.typeSymbol();
          if (call.opcode() != Opcode.INVOKESTATIC) {
            type = type.insertParameterTypes(0, call.owner().asSymbol());
          }
          yield InvokeInstruction.of(
              Opcode.INVOKESTATIC, pool.methodRefEntry(to, call.name().stringValue(), type));
        }
        case FieldInstruction read
            when read.opcode() == Opcode.GETSTATIC
                && standIn(read.field(), isJdk) instanceof ClassDesc to ->
            FieldInstruction.of(
                Opcode.GETSTATIC,
                pool.fieldRefEntry(to, read.name().stringValue(), read.typeSymbol()));
        case InvokeDynamicInstruction lambda -> {
          List<ConstantDesc> arguments =
              lambda.bootstrapArgs().stream().map(this::redirectReference).toList();
          yield arguments.equals(lambda.bootstrapArgs())
              ? element
              : InvokeDynamicInstruction.of(
                  pool.invokeDynamicEntry(
                      DynamicCallSiteDesc.of(
                          lambda.bootstrapMethod(),
                          lambda.name().stringValue(),
                          lambda.typeSymbol(),
                          arguments.toArray(ConstantDesc[]::new))));
        }
        default -> element;
      };
    }

    private ConstantDesc redirectReference(ConstantDesc constant) {
      if (constant instanceof DirectMethodHandleDesc handle) {
        String owner = handle.owner().descriptorString();
        if (standIn(owner.substring(1, owner.length() - 1), handle.methodName(), isJdk)
            instanceof ClassDesc to) {
          return MethodHandleDesc.ofMethod(
              DirectMethodHandleDesc.Kind.STATIC, to, handle.methodName(), handle.invocationType());
        }
      }
      return constant;
    }

    private void call(CodeBuilder code, Method hook) {
      int slot = 0;
      for (Class<?> parameter : hook.getParameterTypes()) {
        code.loadLocal(TypeKind.from(parameter).asLoadable(), slot);
        slot += TypeKind.from(parameter).slotSize();
      }
      var type = MethodType.methodType(hook.getReturnType(), hook.getParameterTypes());
      code.invokestatic(
          describe(hook.getDeclaringClass()),
          hook.getName(),
          MethodTypeDesc.ofDescriptor(type.descriptorString()));
      if (hook.getReturnType() != void.class) {
        Label proceed = code.newLabel();
        code.dup()
            .getstatic(describe(Binder.class), "PROCEED", ConstantDescs.CD_Object)
            .if_acmpeq(proceed);
        returnIt(code, method.methodTypeSymbol().returnType());
        code.labelBinding(proceed).pop();
      }
    }

    private static void returnIt(CodeBuilder code, ClassDesc type) {
      TypeKind kind = TypeKind.from(type);
      switch (kind) {
        case VOID -> code.pop();
        case REFERENCE -> code.checkcast(type);
        default -> {
          ClassDesc box =
              switch (kind) {
                case BOOLEAN -> ConstantDescs.CD_Boolean;
                case INT -> ConstantDescs.CD_Integer;
                default -> ConstantDescs.CD_Long;
              };
          code.checkcast(box)
              .invokevirtual(box, type.displayName().concat("Value"), MethodTypeDesc.of(type));
        }
      }
      code.return_(kind);
    }
  }
}
