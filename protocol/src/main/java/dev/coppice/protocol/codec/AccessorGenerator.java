package dev.coppice.protocol.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Generates the {@link ComponentAccessor} of a record as a hidden class with one statement per
 * component. The class holds the record's accessors and constructor as constant method handles, so
 * the JIT compiler inlines them and no primitive is boxed.
 */
final class AccessorGenerator {
  private static final ClassDesc INPUT = describeClass(Input.class);
  private static final ClassDesc OUTPUT = describeClass(Output.class);
  private static final ClassDesc MEMBER = describeClass(Member.class);

  // The local variables of both methods of ComponentAccessor.
  private static final int VALUE_SLOT = 1;
  private static final int COMPONENT_COUNT_SLOT = 1;
  private static final int MEMBERS_SLOT = 2;
  private static final int STREAM_SLOT = 3;
  private static final int DEPTH_SLOT = 4;

  /** The accessors in component order and then the constructor, with reference types erased. */
  private final List<MethodHandle> handles = new ArrayList<>();

  private final int componentCount;

  private AccessorGenerator(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    componentCount = components.length;
    for (RecordComponent component : components) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      handles.add(MethodHandles.lookup().unreflect(accessor));
    }
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    handles.add(MethodHandles.lookup().unreflectConstructor(constructor));
    handles.replaceAll(handle -> handle.asType(handle.type().erase()));
  }

  static ComponentAccessor generateAccessor(Class<?> type) {
    try {
      var generator = new AccessorGenerator(type);
      return (ComponentAccessor)
          MethodHandles.lookup()
              .defineHiddenClassWithClassData(
                  generator.buildClass(type.getSimpleName() + "Accessor"), generator.handles, true)
              .lookupClass()
              .getDeclaredConstructor()
              .newInstance();
    } catch (ReflectiveOperationException cause) {
      throw new IllegalStateException("cannot access the components of " + type.getName(), cause);
    }
  }

  private byte[] buildClass(String simpleName) {
    return ClassFile.of()
        .build(
            ClassDesc.of(AccessorGenerator.class.getPackageName(), simpleName),
            builder ->
                builder
                    .withInterfaceSymbols(describeClass(ComponentAccessor.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ClassFile.ACC_PUBLIC,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "writeComponents",
                        MethodTypeDesc.of(CD_void, CD_Object, MEMBER.arrayType(), OUTPUT, CD_int),
                        ClassFile.ACC_PUBLIC,
                        this::buildWrite)
                    .withMethodBody(
                        "readRecord",
                        MethodTypeDesc.of(CD_Object, CD_int, MEMBER.arrayType(), INPUT, CD_int),
                        ClassFile.ACC_PUBLIC,
                        this::buildRead));
  }

  /** Per component: {@code output.writeInt(value.x())} or {@code members[i].write(value.x())}. */
  private void buildWrite(CodeBuilder code) {
    for (int index = 0; index < componentCount; index++) {
      ClassDesc type = getHandleType(index).returnType();
      if (type.isPrimitive()) {
        code.aload(STREAM_SLOT);
      } else {
        loadMember(code, index);
      }
      loadHandle(code, index).aload(VALUE_SLOT);
      invokeHandle(code, index);
      if (type.isPrimitive()) {
        code.invokevirtual(OUTPUT, "write" + capitalize(type), MethodTypeDesc.of(CD_void, type));
      } else {
        code.aload(STREAM_SLOT)
            .iload(DEPTH_SLOT)
            .invokevirtual(MEMBER, "write", MethodTypeDesc.of(CD_void, CD_Object, OUTPUT, CD_int));
      }
    }
    code.return_();
  }

  /** Per argument of the constructor: {@code i < componentCount ? read : default}. */
  private void buildRead(CodeBuilder code) {
    loadHandle(code, componentCount);
    for (int index = 0; index < componentCount; index++) {
      int componentIndex = index;
      ClassDesc type = getHandleType(index).returnType();
      code.loadConstant(index)
          .iload(COMPONENT_COUNT_SLOT)
          .ifThenElse(
              Opcode.IF_ICMPLT,
              present -> buildComponentRead(present, componentIndex, type),
              absent -> buildComponentDefault(absent, componentIndex, type));
    }
    invokeHandle(code, componentCount).areturn();
  }

  private static void buildComponentRead(CodeBuilder code, int index, ClassDesc type) {
    if (type.isPrimitive()) {
      code.aload(STREAM_SLOT)
          .invokevirtual(INPUT, "read" + capitalize(type), MethodTypeDesc.of(type));
    } else {
      loadMember(code, index)
          .aload(STREAM_SLOT)
          .iload(DEPTH_SLOT)
          .invokevirtual(MEMBER, "read", MethodTypeDesc.of(CD_Object, INPUT, CD_int));
    }
  }

  private static void buildComponentDefault(CodeBuilder code, int index, ClassDesc type) {
    if (type.isPrimitive()) {
      code.iconst_0().conversion(TypeKind.INT, TypeKind.from(type).asLoadable());
    } else {
      loadMember(code, index).invokevirtual(MEMBER, "getDefault", MethodTypeDesc.of(CD_Object));
    }
  }

  private static CodeBuilder loadMember(CodeBuilder code, int index) {
    return code.aload(MEMBERS_SLOT).loadConstant(index).aaload();
  }

  private static CodeBuilder loadHandle(CodeBuilder code, int index) {
    return code.ldc(
        DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, CD_MethodHandle, index));
  }

  private CodeBuilder invokeHandle(CodeBuilder code, int index) {
    return code.invokevirtual(CD_MethodHandle, "invokeExact", getHandleType(index));
  }

  private MethodTypeDesc getHandleType(int index) {
    return handles.get(index).type().describeConstable().orElseThrow();
  }

  private static String capitalize(ClassDesc primitive) {
    String name = primitive.displayName();
    return Character.toUpperCase(name.charAt(0)) + name.substring(1);
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
