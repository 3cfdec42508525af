#include "history/repair/scrubber.h"

#include "base/check.h"
#include "history/timing.h"
#include "log/twin_file.h"

namespace freezeframe::storage {
namespace {

// 32 MB/s: a week for 20 TB.
constexpr Duration time_per_byte = 30ns;
Duration time_for(std::uint64_t bytes) { return 10ms + time_per_byte * bytes; }

// Passes take an eighth of the time, unless they would then be over a week apart.
Duration rest_after_pass(std::uint64_t bytes) {
  const Duration pass = time_per_byte * bytes;
  return std::min<Duration>(7 * pass, 7 * 24h - pass);
}

// A disk that spoils what it is given shows that in any few files. So new blocks are checked at
// 500 kB/s, after a burst of 2 MB, and the others wait for a pass. See
// journal/rewriting-from-memory.md.
constexpr Duration time_per_sampled_byte = 2us;
constexpr Duration sampling_burst = 4s;

constexpr std::size_t log_step_bytes = 1 << 20;

constexpr Duration rest_between_revisits = 3s;

// Then the pass gets a step, so that it goes on even if files are written faster than this reads.
constexpr int new_files_in_a_row_max = 3;

// Reads a file from the disk itself. Small reads that are near each other, as those of a stream's
// batches are, share one request.
class UncachedFile final : public File {
 public:
  explicit UncachedFile(std::shared_ptr<File> file) : file_(std::move(file)) {}

  Result<std::size_t> read(std::uint64_t offset, std::span<std::uint8_t> into) override {
    constexpr std::size_t request_min = 32 << 10;
    if (into.size() >= request_min) {
      bytes_read_ += into.size();
      return file_->read_from_disk(offset, into);
    }
    if (offset < start_ || offset + into.size() > start_ + window_.size()) {
      const std::uint64_t size = TRY(file_->size());
      start_ = offset;
      window_.resize(std::min<std::uint64_t>(request_min, size - std::min(size, offset)));
      window_.resize(TRY(file_->read_from_disk(offset, window_)));
      bytes_read_ += window_.size();
    }
    const ByteSpan rest = ByteSpan(window_).subspan(offset - start_);
    const std::size_t size = std::min(rest.size(), into.size());
    std::ranges::copy(rest.first(size), into.begin());
    return size;
  }
  Result<std::uint64_t> size() override { return file_->size(); }
  Result<> write(std::uint64_t /*offset*/, ByteSpan /*bytes*/) override { return refuse(); }
  Result<> sync() override { return refuse(); }
  Result<> resize(std::uint64_t /*size*/) override { return refuse(); }

  std::uint64_t bytes_read() const { return bytes_read_; }

  // Whatever mends the file reads it in the usual way, and must find the damage too.
  template <class T>
  Result<T> expose_damage(Result<T> checked) {
    if (!checked) file_->drop_cached();
    return checked;
  }

 private:
  static Result<> refuse() { return fail(ErrorCode::failed, "the scrubber only reads"); }

  const std::shared_ptr<File> file_;
  std::uint64_t start_ = 0;
  Bytes window_;
  std::uint64_t bytes_read_ = 0;
};

Result<> check_on_disk(const Folder& folder, const FileRef& ref) {
  const auto file =
      std::make_shared<UncachedFile>(TRY(folder.disk->open(folder.path_of(file_name(ref.name)))));
  return file->expose_damage(TreeFile::check(file, ref));
}

// It is neither synced nor replaced whole, since its loss costs only a fresh start of the pass.
Result<> save_place(const Folder& folder, const ScrubPlace& place) {
  const std::string path = folder.path_of(scrub_place_name);
  const Bytes bytes = wrap(serialize(place));
  Result<std::shared_ptr<File>> file = folder.disk->open(path);
  if (!file || (*file)->size() != bytes.size()) file = folder.disk->create(path);
  return TRY(std::move(file))->write(0, bytes);
}

struct FileCheck {
  std::optional<NextFile> next;
  std::uint64_t bytes = 0;
  bool is_damaged = false;
};

FileCheck check_file_of(const Tree& tree, const std::optional<NextFile>& next) {
  FileCheck check{next};
  if (!check.next || is_for_the_tier(tree.folder(), check.next->file)) return check;
  const FileRef& file = check.next->file;
  check.bytes = file.size;
  check.is_damaged = !check_on_disk(tree.folder(), file) && !is_for_the_tier(tree.folder(), file);
  return check;
}

// Checks the first of these, and more until it has read enough. Gives the number of the last.
Result<std::uint64_t> check_batches(const std::vector<BatchRef>& batches) {
  std::shared_ptr<const Segment> segment;
  std::shared_ptr<UncachedFile> file;
  std::uint64_t bytes = 0;
  for (const BatchRef& batch : batches) {
    if (std::exchange(segment, batch.place.segment) != batch.place.segment) {
      if (file) bytes += file->bytes_read();
      file = std::make_shared<UncachedFile>(segment->file);
    }
    EntryPlace place = batch.place;
    place.segment = std::make_shared<Segment>(Segment{segment->path, file});
    TRY(file->expose_damage(read_entry(place)));
    if (bytes + file->bytes_read() >= log_step_bytes) return batch.number;
  }
  return batches.back().number;
}

Result<> check_small_files(const Folder& folder) {
  const auto [twin, base] = TwinFile(folder, base_name).names();
  for (const std::string& name : {std::string(vote_name), twin, base}) {
    const Result<std::shared_ptr<File>> opened = folder.disk->open(folder.path_of(name));
    if (!opened) continue;
    UncachedFile file(*opened);
    Bytes bytes(file.size().value_or(0));
    if (file.expose_damage(read_exactly(file, 0, bytes)) && !file.expose_damage(unwrap(bytes))) {
      return fail(ErrorCode::damaged, "{}: its checksum does not match", folder.path_of(name));
    }
  }
  return {};
}

}  // namespace

Uptime Scrubber::on_turn(Now now) {
  if (state_ == State::busy) return never;
  if (state_ == State::started || state_ == State::paused) {
    due_ = now.steady + (state_ == State::started ? timing::slow_tick : pause_);
    state_ = state_ == State::started ? State::unplaced : State::idle;
  }
  if (now.steady < due_) return due_;

  const bool pass_is_due = now.steady >= pass_due_;
  const bool pass_goes_first = pass_is_due && new_files_in_a_row_ >= new_files_in_a_row_max;
  if (state_ == State::unplaced) {
    load_place();
  } else if (!pass_goes_first && (check_new_file(now) || revisit(now))) {
    new_files_in_a_row_ = std::min(new_files_in_a_row_ + 1, new_files_in_a_row_max);
  } else if (pass_is_due) {
    new_files_in_a_row_ = 0;
    go_on_with_pass(now);
  } else {
    return due_ = std::min(pass_due_, now.steady + timing::slow_tick);
  }
  return never;
}

void Scrubber::pause_for(Duration pause) {
  state_ = State::paused;
  pause_ = pause;
}

void Scrubber::load_place() {
  state_ = State::busy;
  store_.jobs.run(
      Lane::upkeep, [folder = store_.folder] { return folder.load<ScrubPlace>(scrub_place_name); },
      [this](const Result<ScrubPlace>& saved) {
        pause_for(0ns);
        if (saved && saved->newest.size() == file_kinds.size() &&
            saved->pass_kind <= FileKind::none) {
          place_ = *saved;
          pass_is_resumed_ =
              place_.pass_kind != ScrubPlace().pass_kind || place_.pass != ScrubPlace().pass;
        }
        // With no place, no file counts as new. The pass begins with the newest anyway.
        place_.newest.resize(file_kinds.size(), after_all_at(end_of_time));
        for (const FileKind kind : file_kinds) {
          FilePosition& newest = place_.position(kind, ScrubOrder::oldest_first);
          newest = std::min(
              newest,
              newest_position(*store_.base, kind).value_or(FilePosition{beginning_of_time}));
        }
      });
}

// The kind that is furthest behind goes first, so that none waits for another to catch up.
bool Scrubber::check_new_file(Now now) {
  samples_paid_at_ = std::max(samples_paid_at_, now.steady) +
                     time_per_sampled_byte * std::exchange(unpaid_sample_bytes_, 0);
  if (samples_paid_at_ > now.steady + sampling_burst) {
    FilePosition& passed = place_.position(FileKind::records, ScrubOrder::oldest_first);
    passed = std::max(passed, newest_position(*store_.base, FileKind::records).value_or(passed));
  }
  const auto checked = [&](FileKind kind) {
    return place_.position(kind, ScrubOrder::oldest_first);
  };
  std::optional<FileKind> next;
  for (const FileKind kind : file_kinds) {
    if (newest_position(*store_.base, kind) > checked(kind) &&
        (!next || checked(kind) < checked(*next)))
      next = kind;
  }
  if (next) check_file(*next, ScrubOrder::oldest_first);
  return next.has_value();
}

void Scrubber::go_on_with_pass(Now now) {
  if (place_.pass_kind != FileKind::none)
    return check_file(place_.pass_kind, ScrubOrder::newest_first);
  if (check_next_batches()) return;
  const Duration rest =
      std::max(store_.shape.scrub_rest, rest_after_pass(std::exchange(bytes_in_pass_, 0)));
  pass_due_ = now.steady + (std::exchange(pass_is_resumed_, false) ? 0ns : rest);
  end_pass();
}

void Scrubber::check_file(FileKind kind, ScrubOrder order) {
  state_ = State::busy;
  store_.jobs.run(
      Lane::upkeep,
      [tree = store_.tree(), folder = store_.folder, place = place_, kind, order]() mutable {
        FilePosition& position = place.position(kind, order);
        const FileCheck check = check_file_of(tree, next_file(tree, kind, order, position));
        if (check.next && !check.is_damaged) position = check.next->position;
        if (check.next) std::ignore = save_place(folder, place);
        return check;
      },
      [this, kind, order, adoptions = store_.adoptions](const FileCheck& check) {
        pause_for(check.next ? time_for(check.bytes) : 0ns);
        if (order == ScrubOrder::newest_first) {
          bytes_in_pass_ += check.bytes;
        } else if (kind == FileKind::records && !check.is_damaged) {
          unpaid_sample_bytes_ += check.bytes;
        }
        if (!check.next) {
          CHECK(order == ScrubOrder::newest_first, "a base that lists a new file leads to one");
          place_.pass_kind = FileKind(static_cast<int>(kind) + 1);
          place_.pass = after_all_at(end_of_time);
          return;
        }
        const FileRef& file = check.next->file;
        if (check.is_damaged && store_.may_have_dropped(file, adoptions)) return;
        place_.position(kind, order) = check.next->position;
        if (check.is_damaged) note_damage(kind, *check.next);
      });
}

void Scrubber::note_damage(FileKind kind, const NextFile& damaged) {
  if (kind == FileKind::late) {
    RARE_PATH("the scrubber finds a damaged file of the late log");
  } else {
    RARE_PATH("the scrubber finds a damaged file");
  }
  to_revisit_.insert({kind, {damaged.own.through, damaged.own.rank + 1}, damaged.least});
  on_damaged_(damaged.file);
}

bool Scrubber::revisit(Now now) {
  if (revisiting_.empty() && now.steady >= revisits_due_) {
    revisiting_.assign(to_revisit_.begin(), to_revisit_.end());
    to_revisit_.clear();
  }
  if (revisiting_.empty()) return false;
  revisits_due_ = now.steady + rest_between_revisits;
  state_ = State::busy;
  store_.jobs.run(
      Lane::upkeep,
      [tree = store_.tree(), span = revisiting_.back()] {
        const auto next = next_file(tree, span.kind, ScrubOrder::newest_first, span.next);
        return next && next->own >= span.least ? check_file_of(tree, next) : FileCheck();
      },
      [this, adoptions = store_.adoptions](const FileCheck& check) {
        pause_for(check.next ? time_for(check.bytes) : 0ns);
        if (!check.next) return revisiting_.pop_back();
        if (check.is_damaged && store_.may_have_dropped(check.next->file, adoptions)) return;
        Revisit& span = revisiting_.back();
        span.next = check.is_damaged ? check.next->least : check.next->position;
        if (check.is_damaged) note_damage(span.kind, *check.next);
      });
  return true;
}

bool Scrubber::check_next_batches() {
  const auto& streams = store_.index.streams();
  for (auto found = streams.lower_bound(stream_); found != streams.end(); ++found) {
    const auto& [stream, state] = *found;
    if (std::exchange(stream_, stream) != stream) {
      number_ = 0;
      last_number_ = state.held.count;
    }
    std::vector<BatchRef> batches = store_.index.slice(
        stream, number_ + 1, std::min(last_number_, state.held.count), log_step_bytes);
    if (batches.empty()) continue;
    state_ = State::busy;
    store_.jobs.run(
        Lane::upkeep, [batches = std::move(batches)] { return check_batches(batches); },
        [this](const Result<std::uint64_t>& checked) {
          pause_for(time_for(log_step_bytes));
          number_ = checked.value_or(last_number_);
          if (!checked) store_.on_failed(checked.error());
        });
    return true;
  }
  return false;
}

void Scrubber::end_pass() {
  place_ = {place_.newest};
  stream_ = {};
  state_ = State::busy;
  store_.jobs.run(
      Lane::upkeep,
      [folder = store_.folder, place = place_] {
        if (folder.disk->open(folder.path_of(scrub_place_name)))
          std::ignore = save_place(folder, place);
        return check_small_files(folder);
      },
      [this](const Result<>& checked) {
        pause_for(time_for(0));
        if (!checked) store_.on_failed(checked.error());
      });
}

}  // namespace freezeframe::storage
