package io.pomelo.bench.thread;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.concurrent.Executor;

/**
 * The two operations on virtual threads for which JDK 25 has no public API. They need {@code
 * --add-opens java.base/java.lang=ALL-UNNAMED}, which the launch scripts pass to a generator.
 */
final class VirtualThreadAccess {
  private static final MethodHandle BUILDER_CONSTRUCTOR;
  private static final MethodHandle CARRIER_GETTER;

  static {
    try {
      MethodHandles.Lookup lookup =
          MethodHandles.privateLookupIn(Thread.class, MethodHandles.lookup());
      BUILDER_CONSTRUCTOR =
          lookup.findConstructor(
              Thread.ofVirtual().getClass(), MethodType.methodType(void.class, Executor.class));
      CARRIER_GETTER =
          lookup.findStatic(
              Thread.class, "currentCarrierThread", MethodType.methodType(Thread.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(
          "the load generator needs JDK 25 and --add-opens java.base/java.lang=ALL-UNNAMED", e);
    }
  }

  private VirtualThreadAccess() {}

  /** Returns a builder of virtual threads that run on {@code scheduler}. */
  static Thread.Builder createBuilder(Executor scheduler) {
    try {
      return (Thread.Builder) BUILDER_CONSTRUCTOR.invoke(scheduler);
    } catch (Throwable e) {
      throw new LinkageError("cannot create a builder of virtual threads", e);
    }
  }

  /** Returns the current thread, or its carrier if it is virtual. */
  static Thread getPlatformThread() {
    try {
      return (Thread) CARRIER_GETTER.invokeExact();
    } catch (Throwable e) {
      throw new LinkageError("cannot get the current carrier thread", e);
    }
  }
}
