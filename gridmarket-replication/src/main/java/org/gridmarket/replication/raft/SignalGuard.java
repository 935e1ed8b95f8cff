package org.gridmarket.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.reflect.Method;
import org.slf4j.LoggerFactory;

/**
 * Keeps SIGUSR2 with the JVM, which uses it to suspend threads for Flight Recorder. The library's class initializer
 * installs a handler that writes diagnostic files instead, and has no option against that.
 */
public final class SignalGuard {
    private SignalGuard() {}

    /** Initializes the library and then restores the signal's handler. It must precede any other use of the library. */
    public static void initializeLibrary() {
        try {
            // By reflection, because the compiler's warning for sun.misc cannot be suppressed.
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            Method replaceHandler = signalType.getMethod("handle", signalType, handlerType);
            Object signal = signalType.getConstructor(String.class).newInstance("USR2");
            Object jvmHandler = replaceHandler.invoke(
                    null, signal, handlerType.getField("SIG_IGN").get(null));
            Class.forName(NodeImpl.class.getName());
            replaceHandler.invoke(null, signal, jvmHandler);
        } catch (ReflectiveOperationException e) {
            LoggerFactory.getLogger(SignalGuard.class).debug("This platform has no SIGUSR2 handler to preserve", e);
        }
    }
}
