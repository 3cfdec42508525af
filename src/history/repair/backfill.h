// E7. Fetches the files of a base that was taken without them: the late log's first, and then the
// others from new to old. Until a file has come it is simply missing, so whatever needs it fails.
#pragma once

#include "history/repair/chunk_size.h"
#include "history/repair/copy_source.h"
#include "history/repair/download.h"

namespace freezeframe::storage {

// Lists the `wanted` files of these that are not here, newest first, and returns whether there are
// none. It looks at tables of contents only, and leaves the rest to the scrubber. `complete` has
// the files that are here with all beneath them. Blocks.
struct LackingFiles {
  Tree tree;
  std::shared_ptr<std::set<FileName>> complete;
  std::set<FileName> unsound;  // They count as lacking.
  Tree::Wanted wanted = [](const FileRef&) { return true; };

  bool list(const std::vector<FileRef>& files, std::vector<FileRef>& lacking);
};

// The pause between a file's chunks: `polite`, unless the copy would then hardly gain on the
// ingest.
Duration pause_to_gain(const FileRef& file, const HistoryShape& shape, Duration polite);

// Saves a peer's file, if it is sound (or else `not_found`) and leaves `floor` free. Blocks.
Result<> save_fetched(const Folder& folder, const FileRef& file, ByteSpan bytes,
                      std::uint64_t floor);

// What the file `unfetched` holds. It is there from before such a base is saved, until every file
// has come.
struct BackfillNote {
  std::vector<FileName> in_tier;  // These stay there, with all beneath them.
  TieredFiles tiered;             // The same in full. Release 0.10.0 leaves it out.

  void leave_in_tier(const std::string& url, const std::vector<FileRef>& files);

  // Both block. The first gives nothing if there is no note.
  static Result<std::optional<BackfillNote>> load(const Folder& folder);
  Result<> save(const Folder& folder) const;
};

class Backfill {
 public:
  // `on_missing` names a file that no source has sent. Its peers may have cut their blocks apart.
  Backfill(ReplicaStore& store, const Network& network, CopySource::Send send,
           std::optional<BackfillNote> note, std::function<void(const FileRef&)> on_missing);

  // The note is on the disk, and a base that lacks files is about to be adopted.
  void begin(BackfillNote note);
  const std::optional<BackfillNote>& note() const { return note_; }
  bool active() const { return note_.has_value(); }

  void set_peers(Nodes peers) { peers_ = std::move(peers); }
  void set_leavers(Nodes leavers) { leavers_ = std::move(leavers); }

  // E8. As `History::take_search`; the files of records that the last search was for; and a copy
  // that has answered one.
  std::optional<Spans> take_search() { return std::exchange(search_, std::nullopt); }
  const std::vector<FileRef>& sought() const { return sought_; }
  void add_source(NodeId node, CopyNumber copy) { found_.insert({node, copy}); }

  // Only the late log is fetched before then, since the log cannot be rewritten without it.
  void put_off_until(Uptime until) { put_off_until_ = until; }

  Spans unfetched() const;
  std::uint64_t fetched_bytes() const { return fetched_bytes_; }  // By this process.

  // Whether the file may be missing only because its turn has not come.
  bool awaits(const FileRef& file) const;

  // Whether it has asked every source for all that it lacks, and has long had nothing from any.
  bool is_stranded(Now now) const;

  void on_chunk(Peer from, const FileChunk& chunk, Now now);
  // It stands still while the store is `copying` a base, which may change what is needed.
  Uptime on_turn(bool copying, Now now);

 private:
  struct Source {
    NodeId node{};
    std::optional<CopyNumber> copy;  // If a search has found it.
    auto operator<=>(const Source&) const = default;
  };

  std::vector<Source> sources_to_ask(Now now);
  ChunkSize& chunk_size();
  void search_for_missed(Now now);
  void list_lacking();
  void take_list(std::vector<FileRef> lacking);
  void finish();
  Uptime start_download(Now now);
  void finish_download(Now now);
  void save(Bytes bytes);
  void forget_list();

  ReplicaStore& store_;
  const Network& network_;
  const CopySource::Send send_;
  const std::function<void(const FileRef&)> on_missing_;
  std::optional<BackfillNote> note_;
  Nodes peers_;
  Nodes leavers_;
  std::set<Source> found_;
  std::optional<Spans> search_;
  std::vector<FileRef> sought_;
  Uptime search_at_ = long_ago;
  Uptime in_vain_since_ = never;

  std::optional<std::uint64_t> listed_under_;  // The store's count of adoptions.
  std::shared_ptr<std::set<FileName>> complete_;
  std::deque<FileRef> lacking_;    // The next is the first.
  std::vector<FileRef> missed_;    // These are tried again once the others have come.
  Instant through_ = end_of_time;  // It lacks no later record. A late file counts as any.
  bool must_list_ = true;

  std::optional<Download> download_;
  Source source_;           // Of that.
  std::set<Source> asked_;  // For the next file.
  std::map<NodeId, ChunkSize> chunk_sizes_;
  std::map<NodeId, Uptime> silent_until_;          // They are not asked meanwhile.
  std::size_t downloads_ = 0;                      // The sources take turns.
  std::uint64_t serial_ = std::uint64_t{1} << 62;  // Apart from those of the Copier.
  Duration patience_ = timing::retry_download_after;
  std::uint64_t fetched_bytes_ = 0;
  Uptime put_off_until_ = long_ago;
  Uptime rest_until_ = long_ago;
  bool out_of_room_ = false;
  bool copying_ = false;
  bool job_ = false;
};

}  // namespace freezeframe::storage
