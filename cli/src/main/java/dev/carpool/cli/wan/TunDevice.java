package dev.carpool.cli.wan;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** A Linux TUN device, which exchanges raw IP packets with the kernel. It lasts as long as the process. */
final class TunDevice {
    static final int MTU = 1500;

    private static final int O_RDWR = 2;
    private static final long TUNSETIFF = 0x400454caL;
    private static final short IFF_TUN_WITHOUT_PACKET_INFO = 0x1001;
    private static final int IFREQ_SIZE = 40;
    private static final int IFREQ_FLAGS_OFFSET = 16;
    private static final FunctionDescriptor TRANSFER = FunctionDescriptor.of(
            ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG);
    private static final MethodHandle READ = link("read", TRANSFER);
    private static final MethodHandle WRITE = link("write", TRANSFER);

    private final int descriptor;

    TunDevice(String name) throws IOException {
        int status;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int)
                    link("open", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_INT))
                            .invokeExact(arena.allocateFrom("/dev/net/tun"), O_RDWR);
            MemorySegment request = arena.allocate(IFREQ_SIZE, 8);
            request.setString(0, name);
            request.set(ValueLayout.JAVA_SHORT, IFREQ_FLAGS_OFFSET, IFF_TUN_WITHOUT_PACKET_INFO);
            status = (int) link(
                            "ioctl",
                            FunctionDescriptor.of(
                                    ValueLayout.JAVA_INT,
                                    ValueLayout.JAVA_INT,
                                    ValueLayout.JAVA_LONG,
                                    ValueLayout.ADDRESS),
                            Linker.Option.firstVariadicArg(2))
                    .invokeExact(descriptor, TUNSETIFF, request);
        } catch (Throwable e) {
            throw new IOException(e);
        }
        if (status < 0) {
            throw new IOException("Cannot create the device " + name + " through /dev/net/tun");
        }
    }

    /** Blocks for one packet, and returns its length, or a negative number if the call was interrupted. */
    int read(MemorySegment buffer) {
        return transfer(READ, buffer, buffer.byteSize());
    }

    /** A packet that the kernel refuses is lost, as on a network. */
    void write(MemorySegment buffer, int length) {
        transfer(WRITE, buffer, length);
    }

    private int transfer(MethodHandle call, MemorySegment buffer, long length) {
        try {
            return (int) (long) call.invokeExact(descriptor, buffer, length);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link(String function, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), descriptor, options);
    }
}
