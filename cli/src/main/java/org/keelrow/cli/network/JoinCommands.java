package org.keelrow.cli.network;

public final class JoinCommands {}
