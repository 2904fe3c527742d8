package org.zinnia.testbed.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus.Phase;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.RecordDirectory;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.TrafficRecord;
import org.zinnia.testbed.record.TrafficRecordReader;
import org.zinnia.testbed.record.TrafficRecordWriter;

/** Plants faults in a copy of a run's records. */
record RecordEditor(RecordDirectory records) {
  static RecordEditor copyRecords(RecordDirectory source, Path target) throws IOException {
    try (var files = Files.list(source.directory())) {
      for (var file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
    return new RecordEditor(new RecordDirectory(target));
  }

  List<TrafficRecord> readGatewayRecords() throws IOException {
    List<TrafficRecord> result = new ArrayList<>();
    TrafficRecordReader.readRecords(records.listGatewayFiles().getFirst(), result::add);
    return result;
  }

  /** {@code edit} returns null to remove a record. */
  void editGatewayRecords(UnaryOperator<TrafficRecord> edit) throws IOException {
    var edited = readGatewayRecords().stream().map(edit).filter(Objects::nonNull).toList();
    try (var writer = new TrafficRecordWriter(records.listGatewayFiles().getFirst())) {
      edited.forEach(writer::writeRecord);
    }
  }

  List<ExportedBlock> readBlocks() throws IOException {
    List<ExportedBlock> blocks = new ArrayList<>();
    ExportedBlock.readFile(findBlockFile(), blocks::add);
    return blocks;
  }

  /** Replaces one result of the history by any number of others. */
  void replaceResult(ExportedBlock.Result original, ExportedBlock.Result... replacements)
      throws IOException {
    editResults(result -> result.equals(original) ? Stream.of(replacements) : Stream.of(result));
  }

  void editResults(Function<ExportedBlock.Result, Stream<ExportedBlock.Result>> edit)
      throws IOException {
    ExportedBlock.writeFile(
        findBlockFile(),
        readBlocks().stream()
            .map(block -> block.withResults(block.results().stream().flatMap(edit).toList())));
  }

  void editLinks(int replica, Consumer<List<ChainExport.Link>> edit) throws IOException {
    var chain = ChainExport.readFile(records.getChainFile(replica));
    edit.accept(chain.links());
    chain.writeFile(records.getChainFile(replica));
  }

  void editSamples(int replica, UnaryOperator<StatusSample> edit) throws IOException {
    var file = records.getStatusFile(replica);
    var samples = file.readSamples();
    Files.delete(file.file());
    for (var sample : samples) {
      file.appendSample(edit.apply(sample));
    }
  }

  static StatusSample changeSample(
      StatusSample sample,
      ReplicaState state,
      boolean isSigning,
      BankSet members,
      long attackFlags) {
    return copySample(
        sample,
        state,
        sample.recoveryPhase(),
        isSigning,
        members,
        attackFlags,
        sample.height(),
        sample.checkpointHeight());
  }

  static StatusSample changeHeight(StatusSample sample, long height) {
    return changeRecovery(sample, sample.recoveryPhase(), height);
  }

  static StatusSample changeRecovery(
      StatusSample sample, @Nullable Phase recoveryPhase, long height) {
    return copySample(
        sample,
        sample.state(),
        recoveryPhase,
        sample.isSigning(),
        sample.members(),
        sample.attackFlags(),
        height,
        sample.checkpointHeight());
  }

  static StatusSample removeCheckpoint(StatusSample sample) {
    return copySample(
        sample,
        sample.state(),
        sample.recoveryPhase(),
        sample.isSigning(),
        sample.members(),
        sample.attackFlags(),
        sample.height(),
        0);
  }

  private static StatusSample copySample(
      StatusSample sample,
      ReplicaState state,
      @Nullable Phase recoveryPhase,
      boolean isSigning,
      BankSet members,
      long attackFlags,
      long height,
      long checkpointHeight) {
    return new StatusSample(
        sample.timeMicros(),
        sample.processId(),
        state,
        recoveryPhase,
        sample.sinceMillis(),
        sample.isStale(),
        isSigning,
        sample.isFinalityDelayed(),
        sample.epoch(),
        sample.leader(),
        height,
        sample.lowestHeight(),
        sample.hasSignatureGap(),
        checkpointHeight,
        members,
        sample.provenFaulty(),
        sample.fetchedBytes(),
        attackFlags,
        sample.usage());
  }

  private Path findBlockFile() {
    return IntStream.range(0, Ids.MAXIMUM_BANK_COUNT)
        .mapToObj(records::getBlockFile)
        .filter(Files::exists)
        .findFirst()
        .orElseThrow();
  }
}
