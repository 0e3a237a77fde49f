package org.keelrow.world;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method that runs first whenever another is called. It takes the other's receiver, if it
 * has one, and as many of its arguments as it needs. What it returns is the result of the call,
 * unless that is {@link Binder#PROCEED}. If it is void, the call always proceeds.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface Hook {
  /** Each is a class's internal name, a dot, a method's name and the start of its descriptor. */
  String[] value();
}
