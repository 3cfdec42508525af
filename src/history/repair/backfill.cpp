#include "history/repair/backfill.h"

#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"

namespace freezeframe::storage {
namespace {

constexpr std::string_view backfill_note_name = "unfetched";
constexpr std::size_t lacking_max = 1024;

// Long enough for a node that has the files to restart, and to answer a search.
constexpr Duration stranded_after = 8 * timing::search_every;

Instant needed_through(const FileRef& file) { return file.is_late() ? end_of_time : file.to; }

}  // namespace

bool LackingFiles::list(const std::vector<FileRef>& files, std::vector<FileRef>& lacking) {
  bool all_here = true;
  for (const FileRef& ref : boost::adaptors::reverse(files)) {
    if (!tree.base().keeps(ref) || complete->contains(ref.name)) continue;
    if (lacking.size() >= lacking_max) return false;
    if (!wanted(ref)) {
      all_here = false;
      continue;
    }
    const Result<TreeFile> file = TreeFile::open(tree.folder(), ref);
    const bool is_here = file && !unsound.contains(ref.name);
    if (!is_here) lacking.push_back(ref);
    if (is_here && list(file->contents().children, lacking)) {
      for (const FileRef& child : file->contents().children) complete->erase(child.name);
      complete->insert(ref.name);
    } else {
      all_here = false;
    }
  }
  return all_here;
}

Duration pause_to_gain(const FileRef& file, const HistoryShape& shape, Duration polite) {
  constexpr std::int64_t lead_over_ingest = 8;
  if (file.is_late()) return polite;
  const auto chunks = static_cast<std::int64_t>(file.size / shape.chunk_bytes + 1);
  return std::min(polite, (file.to - file.from) / chunks / lead_over_ingest);
}

Result<> save_fetched(const Folder& folder, const FileRef& file, ByteSpan bytes,
                      std::uint64_t floor) {
  if (!TreeFile::check(file, bytes)) return fail({ErrorCode::not_found, {}});
  if (TRY(folder.disk->free_bytes()) < floor + file.size) return fail({ErrorCode::no_space, {}});
  return TreeFile::save_copy(folder, file, bytes);
}

// A damaged one still shows that files may be lacking.
Result<std::optional<BackfillNote>> BackfillNote::load(const Folder& folder) {
  Result<BackfillNote> note = folder.load<BackfillNote>(backfill_note_name);
  if (note || note.error().code == ErrorCode::damaged)
    return std::optional(std::move(note).value_or(BackfillNote()));
  if (note.error().code == ErrorCode::not_found) return std::nullopt;
  return fail(note.error());
}

void BackfillNote::leave_in_tier(const std::string& url, const std::vector<FileRef>& files) {
  if (tiered.url != url) tiered = {url};
  for (const FileRef& file : files) {
    if (std::ranges::count(in_tier, file.name) != 0) continue;
    in_tier.push_back(file.name);
    tiered.files.push_back(file);
  }
}

Result<> BackfillNote::save(const Folder& folder) const {
  return folder.save(backfill_note_name, *this);
}

Backfill::Backfill(ReplicaStore& store, const Network& network, CopySource::Send send,
                   std::optional<BackfillNote> note, std::function<void(const FileRef&)> on_missing)
    : store_(store),
      network_(network),
      send_(std::move(send)),
      on_missing_(std::move(on_missing)),
      note_(std::move(note)) {
  if (note_) store_.left_in_tier = note_->tiered;
}

void Backfill::begin(BackfillNote note) {
  RARE_PATH("a base is taken before its files");
  note_ = std::move(note);
  store_.left_in_tier = note_->tiered;
  through_ = end_of_time;
  // The peer has this base's files now, and may have merged or deleted some by the end of a rest.
  rest_until_ = long_ago;
  forget_list();
}

void Backfill::forget_list() {
  listed_under_.reset();
  lacking_.clear();
  missed_.clear();
  asked_.clear();
  download_.reset();
  must_list_ = true;
  in_vain_since_ = never;
}

Spans Backfill::unfetched() const {
  if (!active()) return {};
  const Base& base = *store_.base;
  Instant from = base.kept.front().from;
  if (!base.rollups.roots.empty()) from = std::min(from, base.rollups.roots.front().from);
  return {{from, std::max(std::min(through_, base.at()), from + 1ns)}};
}

bool Backfill::awaits(const FileRef& file) const {
  return active() && (file.is_late() ? through_ == end_of_time : file.from < through_);
}

bool Backfill::is_stranded(Now now) const { return now.steady - stranded_after >= in_vain_since_; }

void Backfill::on_chunk(Peer from, const FileChunk& chunk, Now now) {
  if (!download_) return;
  if (const std::optional<Duration> took = download_->on_chunk(from, chunk, now))
    chunk_size().on_answer(chunk.bytes.size(), *took);
}

ChunkSize& Backfill::chunk_size() {
  return chunk_sizes_.try_emplace(source_.node, store_.shape.chunk_bytes).first->second;
}

Uptime Backfill::on_turn(bool copying, Now now) {
  copying_ = copying;
  if (std::exchange(out_of_room_, false)) rest_until_ = now.steady + timing::room_pause;
  while (active() && !job_ && !copying) {
    if (now.steady < rest_until_) return rest_until_;
    if (listed_under_ != store_.adoptions) forget_list();
    if (!download_) {
      if (const Uptime due = start_download(now); !download_) return due;
    }
    if (std::optional<AskChunk> ask = download_->on_turn(network_, now)) {
      ask->bytes_max = chunk_size().next();
      ask->copy = source_.copy;
      ask->tier = store_.in_tier.url;
      serial_ = download_->next_serial();
      send_(peer_of(download_->peer()), *ask);
    }
    if (download_->state() == Download::State::running) return download_->due();
    finish_download(now);
  }
  return never;
}

// If it starts none, it gives the time to try again.
Uptime Backfill::start_download(Now now) {
  while (!lacking_.empty() && !store_.base->keeps(lacking_.front())) lacking_.pop_front();
  if (lacking_.empty() && !must_list_ && !missed_.empty()) {
    in_vain_since_ = std::min(in_vain_since_, now.steady);
    search_for_missed(now);
    missed_.clear();
    must_list_ = true;
    return rest_until_ = now.steady + timing::repair_pause;
  }
  if (must_list_ || lacking_.empty()) {
    list_lacking();
    return never;
  }
  const FileRef file = lacking_.front();
  through_ = needed_through(file);
  for (const FileRef& each : missed_) through_ = std::max(through_, needed_through(each));
  if (now.steady < put_off_until_ && !file.is_late()) return put_off_until_;

  if (const std::vector<Source> sources = sources_to_ask(now); !sources.empty()) {
    source_ = sources[downloads_++ % sources.size()];
    download_.emplace(source_.node, file.name, file.size, serial_++,
                      pause_to_gain(file, store_.shape, timing::chunk_pause), serialize(file),
                      patience_);
    download_->pause_per(store_.shape.chunk_bytes);
    return never;
  }
  if (std::exchange(asked_, {}).empty()) return rest_until_ = now.steady + timing::tick;
  RARE_PATH("no peer has a file that was left to follow");
  missed_.push_back(file);
  lacking_.pop_front();
  on_missing_(file);
  return now.steady;
}

std::vector<Backfill::Source> Backfill::sources_to_ask(Now now) {
  std::vector<Source> sources(found_.begin(), found_.end());
  for (const Nodes* nodes : {&peers_, &leavers_}) {
    for (const NodeId node : *nodes) {
      if (!found_.contains({node, CopyNumber{}})) sources.push_back({node});
    }
  }
  std::erase_if(sources, [&](const Source& source) {
    return asked_.contains(source) || now.steady < silent_until_[source.node];
  });
  return sources;
}

void Backfill::search_for_missed(Now now) {
  if (now.steady < search_at_) return;
  search_at_ = now.steady + timing::search_every;
  sought_ = missed_;
  std::erase_if(sought_, [](const FileRef& file) { return file.is_late() || file.is_rollup(); });
  search_ = common(spans_of(sought_), store_.base->kept);
}

void Backfill::list_lacking() {
  if (listed_under_ != store_.adoptions)
    complete_ = std::make_shared<std::set<FileName>>(note_->in_tier.begin(), note_->in_tier.end());
  listed_under_ = store_.adoptions;
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [files = LackingFiles{Tree(store_.tree_folder, store_.base), complete_}]() mutable {
        const Base& base = files.tree.base();
        std::vector<FileRef> all;
        for (const std::vector<FileRef>& roots :
             {base.late.refs(), base.roots, base.rollups.roots}) {
          std::vector<FileRef> lacking;
          files.list(roots, lacking);
          std::ranges::copy(lacking, std::back_inserter(all));
        }
        std::ranges::stable_sort(all, std::greater(), needed_through);
        return all;
      },
      [this](std::vector<FileRef> lacking) {
        job_ = false;
        if (!copying_ && listed_under_ == store_.adoptions) take_list(std::move(lacking));
      });
}

void Backfill::take_list(std::vector<FileRef> lacking) {
  must_list_ = false;
  if (lacking.empty()) return finish();
  through_ = needed_through(lacking.front());
  std::erase_if(lacking, [this](const FileRef& file) {
    return std::ranges::count(missed_, file.name, &FileRef::name) != 0;
  });
  lacking_.assign(lacking.begin(), lacking.end());
}

// A later copy saves its note on the same lane, and so after this.
void Backfill::finish() {
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.folder]() -> Result<> {
        TRY(folder.disk->remove(folder.path_of(backfill_note_name)));
        return folder.disk->sync_folder(folder.path);
      },
      [this](const Result<>& removed) {
        job_ = false;
        if (!removed) return store_.on_failed(removed.error());
        note_.reset();
        found_.clear();
        sought_.clear();
        forget_list();
      });
}

void Backfill::finish_download(Now now) {
  Download done = *std::exchange(download_, std::nullopt);
  const bool complete = done.state() == Download::State::complete;
  patience_ = complete ? done.patience() : timing::retry_download_after;
  if (done.state() == Download::State::silent) {
    // If it is still there, it answers the next search.
    if (found_.erase(source_) == 0)
      silent_until_[done.peer()] = now.steady + timing::silent_source_rest;
    return;
  }
  if (done.state() == Download::State::in_tier) {
    RARE_PATH("a file that was left to follow has gone to the tier");
    note_->leave_in_tier(store_.in_tier.url, {lacking_.front()});
    store_.left_in_tier = note_->tiered;
    complete_->insert(lacking_.front().name);
    lacking_.pop_front();
    return asked_.clear();
  }
  asked_.insert(source_);
  if (!complete) return;
  rest_until_ = done.due();
  save(done.take());
}

void Backfill::save(Bytes bytes) {
  const FileRef file = lacking_.front();
  if (!store_.base->keeps(file)) return asked_.clear();
  job_ = true;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.tree_folder, file, bytes = std::move(bytes),
       floor = store_.shape.reserve_bytes / 2] { return save_fetched(folder, file, bytes, floor); },
      [this, file](const Result<>& saved) {
        job_ = false;
        if (!saved && saved.error().code == ErrorCode::not_found) return;  // Another may be sound.
        asked_.clear();
        out_of_room_ = !saved && saved.error().code == ErrorCode::no_space;
        if (!saved) return out_of_room_ ? void() : store_.on_failed(saved.error());
        fetched_bytes_ += file.size;
        in_vain_since_ = never;
        must_list_ = must_list_ || file.has_children();
        if (!lacking_.empty()) lacking_.pop_front();
      });
}

}  // namespace freezeframe::storage
