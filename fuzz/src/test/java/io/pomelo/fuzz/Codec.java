package io.pomelo.fuzz;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.PomeloException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A record that is {@link Encodable} and has a static {@code decode(ByteBuf)}. */
record Codec(Class<?> type, Method decoder) {
  /** Found by reflection, so that a new wire message, peer message or file header is tested too. */
  static final List<Codec> ALL =
      new ClassFileImporter()
              .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
              .importPackages("io.pomelo")
              .stream()
              .filter(
                  candidate -> candidate.isRecord() && candidate.isAssignableTo(Encodable.class))
              .flatMap(candidate -> candidate.tryGetMethod("decode", ByteBuf.class).stream())
              .map(method -> new Codec(method.getOwner().reflect(), method.reflect()))
              .sorted(Comparator.comparing(codec -> codec.type().getName()))
              .toList();

  Codec {
    decoder.setAccessible(true);
  }

  static byte[] encodeValue(Encodable value) {
    ByteBuf target = Unpooled.buffer();
    value.encode(target);
    return ByteBufUtil.getBytes(target);
  }

  /** Returns nothing if the decoder refuses {@code source} or reads past its end. */
  Optional<Encodable> tryDecode(ByteBuf source) {
    try {
      return Optional.of((Encodable) decoder.invoke(null, source));
    } catch (InvocationTargetException e) {
      if (isRefusal(e.getCause())) {
        return Optional.empty();
      }
      throw new IllegalStateException(this + ".decode failed: " + e.getCause(), e);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A buffer throws the base class at its end. A subclass is a defect of the decoder. */
  static boolean isRefusal(Throwable failure) {
    return failure instanceof PomeloException
        || failure.getClass() == IndexOutOfBoundsException.class;
  }

  @Override
  public String toString() {
    return type.getSimpleName();
  }
}
