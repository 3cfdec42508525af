// A feed of every record, once. docs/consumers.md is the guide.
//
//   auto feed = ChangeFeed::open(*reader, {.cursor = stored, .follow = true}).value();
//   while (auto batch = feed->next().value()) store(batch->records, batch->cursor);
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Of the sensors, by their ids. So a sensor stays in its partition for ever.
struct Partition {
  std::uint32_t number = 0;
  std::uint32_t count = 1;
};

// "K/N". K counts from 0, or else from 1, since N/N is 0/N.
Result<Partition> parse_partition(std::string_view text);

struct ChangeOptions {
  // It starts after one of these. With neither it must `follow`, and starts from what is stable.
  std::optional<Instant> from;
  std::string cursor;

  // Where it ends. By default that is what is stable when it opens, or never if it follows.
  std::optional<Instant> to;
  bool follow = false;  // It waits out any stall.

  bool with_late = false;  // Also each late record, when it is logged.
  Partition partition;

  // Each record goes by the names, tags and class of its own instant, and a late one by those of
  // about when it was logged. `derive`, `current_names` and a revision are refused.
  ReadOptions read;
};

struct ChangeBatch {
  Records records;             // By stamp and key. They are all final, or all late.
  CatalogView catalog;         // Its `sensors` are those of the records.
  std::string cursor;          // A feed that is opened with it goes on just after this batch.
  Instant through;             // Every final record that is stamped up to here has been given.
  std::optional<Error> stall;  // Why a feed that follows has no records to give.
};

// One thread at a time may use it, and it must not outlive its reader.
class ChangeFeed {
 public:
  // A cursor is refused as `usage` under another selection or partition. It is `lost` if the
  // dataset has been replaced, or has lost records that the feed had given.
  static Result<std::unique_ptr<ChangeFeed>> open(Reader& reader, ChangeOptions options);
  ~ChangeFeed();

  // Nothing once it has ended. A batch may be empty: the last often is, and a feed that follows
  // gives one each second. It fails as a read does, so nothing `expired` or `lost` is passed over.
  // After a failure it may be called again.
  Result<std::optional<ChangeBatch>> next();

 private:
  class Impl;
  explicit ChangeFeed(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

}  // namespace freezeframe
