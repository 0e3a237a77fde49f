package org.keelrow.world;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;

/** Reaches what is private to the JDK, and classes that the boot class path lacks. */
final class Reflection {
  private Reflection() {}

  interface Action<T> {
    T run() throws Exception;
  }

  static <T> T unchecked(Action<T> action) {
    try {
      return action.run();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  static Class<?> type(String name) {
    return unchecked(() -> Class.forName(name, false, ClassLoader.getSystemClassLoader()));
  }

  static Field field(Class<?> owner, String name) {
    Field field = unchecked(() -> owner.getDeclaredField(name));
    field.setAccessible(true);
    return field;
  }

  static Method method(Class<?> owner, String name, Class<?>... parameters) {
    Method method = unchecked(() -> owner.getDeclaredMethod(name, parameters));
    method.setAccessible(true);
    return method;
  }

  static Constructor<?> constructor(Class<?> owner, Class<?>... parameters) {
    Constructor<?> constructor = unchecked(() -> owner.getDeclaredConstructor(parameters));
    constructor.setAccessible(true);
    return constructor;
  }

  /** Calls a public method that takes no arguments. */
  static Object call(Object receiver, String name) {
    return unchecked(() -> receiver.getClass().getMethod(name).invoke(receiver));
  }
}
