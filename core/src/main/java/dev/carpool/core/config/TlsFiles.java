package dev.carpool.core.config;

import java.nio.file.Path;

/** PEM files: the cluster's authority, and a node's certificate and PKCS #8 private key. */
public record TlsFiles(Path caFile, Path certificateFile, Path keyFile) {}
