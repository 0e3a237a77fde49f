package org.keelrow.world;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;

/** Stands in for native randomness, and for threads that libraries would share among programs. */
public final class Libraries {

  private static final Map<Object, X509Certificate> CERTIFICATES = new HashMap<>();

  private Libraries() {}

  /** Such a thread must outlive the program that happens to start it. */
  static boolean isShared(Thread thread) {
    return thread.getName().startsWith("armeria-common-");
  }

  @Hook("io/netty/util/concurrent/GlobalEventExecutor.execute(")
  public static Object nettyTask(Object executor, Runnable task) {
    Threads.start(Program.required(), "netty", task);
    return task;
  }

  @Hook("com/linecorp/armeria/server/ServerBuilder.build(")
  public static void armeriaStarter(Object builder) throws ReflectiveOperationException {
    builder
        .getClass()
        .getMethod("startStopExecutor", Executor.class)
        .invoke(builder, Executors.newSingleThreadExecutor());
  }

  @Hook("org/apache/ratis/util/TimeoutTimer.getInstance(")
  public static Object ratisTimer() {
    return Program.required()
        .singletons
        .computeIfAbsent(
            "org.apache.ratis.util.TimeoutTimer",
            name ->
                Reflection.unchecked(
                    () -> Reflection.constructor(Reflection.type(name), int.class).newInstance(1)));
  }

  /** Netty's context then only remembers which certificate {@link PlainTls} is to show. */
  @Hook("io/netty/handler/ssl/SslContextBuilder.build(")
  public static Object tlsContext(Object builder)
      throws ReflectiveOperationException, GeneralSecurityException {
    if (!(Reflection.field(builder.getClass(), "keyCertChain").get(builder)
        instanceof X509Certificate[] chain)) {
      return Binder.PROCEED;
    }
    Class<?> clientAuth = Reflection.type("io.netty.handler.ssl.ClientAuth");
    Object context =
        Reflection.type("io.netty.handler.ssl.JdkSslContext")
            .getConstructor(SSLContext.class, boolean.class, clientAuth)
            .newInstance(
                SSLContext.getDefault(),
                !Reflection.field(builder.getClass(), "forServer").getBoolean(builder),
                clientAuth.getField("NONE").get(null));
    CERTIFICATES.put(context, chain[0]);
    return context;
  }

  @Hook("io/netty/handler/ssl/JdkSslContext.newEngine(")
  public static Object tlsEngine(Object context) {
    if (!(CERTIFICATES.get(context) instanceof X509Certificate own)) {
      return Binder.PROCEED;
    }
    var engine = new PlainTls(own);
    engine.setUseClientMode(Reflection.call(context, "isClient").equals(true));
    return engine;
  }

  /** Armeria's own resolver would open a datagram socket, even for an IP address. */
  @Hook("com/linecorp/armeria/client/RefreshingAddressResolverGroup.newResolver(")
  public static Object resolver(Object group, Object loop) throws ReflectiveOperationException {
    Class<?> plain = Reflection.type("io.netty.resolver.DefaultAddressResolverGroup");
    return plain
        .getMethod("getResolver", Reflection.type("io.netty.util.concurrent.EventExecutor"))
        .invoke(plain.getField("INSTANCE").get(null), loop);
  }

  @Hook("java/security/Signature.getInstance(Ljava/lang/String;Ljava/security/Provider;)")
  public static Object signature(String algorithm) {
    return algorithm.equals("SHA256withECDSA") ? new HashedSignature() : Binder.PROCEED;
  }
}
