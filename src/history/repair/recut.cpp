#include "history/repair/recut.h"

#include "history/blocks/block_writer.h"

namespace freezeframe::storage {

Sources log_of(const ReplicaStore& store, Hold span) {
  Sources log = store.sources_of({});
  log.before = store.checkpoint_before(span.from);
  log.batches = store.index.overlapping(log.before.at, span.to);
  return log;
}

Result<> check_room_to_write(const Folder& folder, const HistoryShape& shape) {
  if (TRY(folder.disk->free_bytes()) >= shape.reserve_bytes / 2) return {};
  return fail({ErrorCode::no_space, {}});
}

Result<FileRef> cut_from_block(const Folder& folder, const HistoryShape& shape,
                               const FileRef& source, Hold span) {
  TRY(check_room_to_write(folder, shape));
  TreeFile file = TRY(TreeFile::open(folder, source));
  Block block(file);
  Checkpoint checkpoint{span.from};
  checkpoint.digest = TRY(block.digest(span.from));
  checkpoint.latest = Latest(TRY(block.picture(span.from, {})));
  Records records;
  TRY(block.scan(span.from, span.to, {}, [&](const Records& some) -> Result<bool> {
    records.append(some, 0, some.size());
    return true;
  }));
  DigestSum at_end = digest_of(records, span.from, span.to);
  if (TRY(block.digest(span.to)) != (at_end += *checkpoint.digest)) TRY(differing_digests());
  BlockWriter writer(shape, checkpoint);
  writer.add_all(span.to, records);
  return writer.save(folder);
}

Result<std::vector<FileRef>> cut_from_log(const HistoryShape& shape, Sources& log, Hold span) {
  const Folder& folder = log.tree.folder();
  std::vector<FileRef> blocks;
  BatchReader reader;
  Checkpoint checkpoint = TRY(checkpoint_at(log, reader, span.from));
  while (checkpoint.at < span.to) {
    TRY(check_room_to_write(folder, shape));
    std::erase_if(log.batches, [&](const BatchRef& batch) {
      return !batch.stamps.meets(checkpoint.at, span.to);
    });
    BlockWriter writer(shape, checkpoint);
    TRY(writer.add_saved(span.to, log.batches, reader));
    blocks.push_back(TRY(writer.save(folder)));
  }
  return blocks;
}

Result<> differing_digests() {
  return fail(ErrorCode::damaged, "a digest is not that of the records before it");
}

}  // namespace freezeframe::storage
