// The delivered part of the log, in sections of a few batches that each have an outline. So a key,
// or a late record, is found without a scan. An outline is made when a search first needs it, and
// so costs the live path nothing.
#pragma once

#include <mutex>

#include "history/blocks/bounds.h"
#include "history/reading/first_entries.h"
#include "history/reading/outline.h"
#include "log/batch_reader.h"

namespace freezeframe::storage {

// Batches of one stream. It stands for either their saved records or their rejected ones. It never
// changes, and any thread may use it.
class Section {
 public:
  struct Member {
    std::uint64_t number = 0;
    Instant logged;  // Its reach, which is the logging stamp of its rejected records.
    TimeSpan times;
    EntryPlace place;
  };

  Section(StreamId stream, bool rejected, std::vector<Member> members);

  StreamId stream() const { return stream_; }
  const std::vector<Member>& members() const { return members_; }
  TimeSpan times() const { return times_; }

  // These fail as `overloaded` if they need the disk and the reader must stay in memory.
  Result<const BatchContent*> read(const Member& member, BatchReader& reader) const;
  Result<std::shared_ptr<const BatchView>> view(const Member& member, BatchReader& reader) const;
  Result<std::shared_ptr<const Outline>> outline(BatchReader& reader) const;

  // Null unless someone has worked them out, and keeps them alive.
  std::shared_ptr<const FirstEntries> first_entries() const;
  void note_first_entries(const std::shared_ptr<const FirstEntries>& entries) const;

  // Likewise, of its saved records. The second blocks, and works them out.
  std::shared_ptr<const Bounds> known_bounds() const;
  Result<std::shared_ptr<const Bounds>> read_bounds() const;

 private:
  StreamId stream_;
  bool rejected_;
  std::vector<Member> members_;
  TimeSpan times_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const Outline> outline_;
  mutable std::weak_ptr<const FirstEntries> first_entries_;
  mutable std::weak_ptr<const Bounds> bounds_;
};

using SectionList = std::vector<std::shared_ptr<const Section>>;

// The rejected records that are synced here but not known to be delivered. Their gateway may have
// its ack already, since it combines the rows itself.
SectionList undelivered_rejections(const BatchIndex& index);

// For the machine's thread.
class Sections {
 public:
  // Takes in what has been delivered since the last call. A section has about `bytes` of batches.
  void follow(const BatchIndex& index, std::size_t bytes);

  // Lets go of the batches that the index has.
  void drop_missing(const BatchIndex& index);

  // The sections with saved records in this span. The newest batches, which are likely to be in
  // memory still, are in none yet, and are added to `newest`.
  SectionList saved(const BatchIndex& index, TimeSpan span, std::vector<BatchRef>& newest) const;

  // Those with rejected records, of any time: the first entry of a key may lie outside a span that
  // has its repeat.
  SectionList rejected();

 private:
  struct OfStream {
    std::uint64_t saved_through = 0;
    std::uint64_t rejected_through = 0;
    Instant grew_at = beginning_of_time;  // `newest_`, when it last delivered.
    SectionList saved;
    SectionList rejected;
    std::vector<Section::Member> open;  // With rejected records, and in no full section yet.
    std::size_t open_bytes = 0;
    std::shared_ptr<const Section> of_open;  // Kept, with its outline, until another joins them.
  };

  static void follow_saved(const BatchIndex::StreamState& state, std::size_t bytes,
                           std::size_t least, OfStream& own);
  static void follow_rejected(const BatchIndex::StreamState& state, std::size_t bytes,
                              OfStream& own);

  std::map<StreamId, OfStream> streams_;
  Instant newest_ = beginning_of_time;  // The greatest reach that has been delivered.
};

}  // namespace freezeframe::storage
