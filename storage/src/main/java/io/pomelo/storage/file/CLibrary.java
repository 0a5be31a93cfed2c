package io.pomelo.storage.file;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Calls the functions of Linux's C library that the JDK does not expose. */
@SuppressWarnings("restricted")
final class CLibrary {
  static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

  private CLibrary() {}

  static boolean hasFunction(String name) {
    return Linker.nativeLinker().defaultLookup().find(name).isPresent();
  }

  static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }

  static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call a C function of type " + function.type(), e);
    }
  }
}
