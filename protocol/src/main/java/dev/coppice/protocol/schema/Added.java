package dev.coppice.protocol.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a trailing record component, or a record of a sealed interface, that release 0.4.0 does not
 * know. Such a component, and each component of such a record, is encoded with its size, so that an
 * earlier release can skip it. The annotation is part of the format and is never removed.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE})
public @interface Added {}
