#include "gateway/spool/spool.h"

#include <charconv>

#include "base/check.h"
#include "gateway/spool/entry.h"

namespace freezeframe::gateway {

struct SpoolRead {
  bool done = false;
  bool damaged = false;
  bool failed = false;
  int tries = 1;
  Uptime begun;
  std::vector<SpoolBody> bodies;
};

namespace {

// It exists from the start of a run until its clean end. It holds two instants: when the run began,
// and since when its spool has been refusing records.
const std::string marker_path = "running";

constexpr std::uint64_t file_size_max = 32 << 20;
constexpr std::uint64_t files_min = 8;  // In a full spool, so that room is made in steps.

// An error may pass. But the seal may be waiting, so what cannot be read soon is counted as lost.
constexpr int read_tries_max = 4;

// A disk that is this far behind counts as failing.
constexpr std::uint64_t unwritten_bytes_max = 64 << 20;

// A failing disk is left alone for this long, and a file that is partly done with is ended.
constexpr Duration rest = 10 * Spool::review_every;

// A sync must not delay a write, which is enough to survive a kill.
constexpr Lane write_lane = Lane::archive;
constexpr Lane sync_lane = Lane::upkeep;

// The seal may be waiting for a read, so that must not give way to others.
constexpr Lane read_lane = Lane::lookup;

// Names are SERIAL-GROUP.spool.
std::optional<std::pair<std::uint64_t, GroupId>> parse_name(std::string_view name) {
  std::uint64_t serial = 0;
  std::uint32_t group = 0;
  const char* dash = std::from_chars(name.begin(), name.end(), serial).ptr;
  if (dash != name.end()) std::from_chars(dash + 1, name.end(), group);
  if (name != fmt::format("{}-{}.spool", serial, group)) return std::nullopt;
  return std::pair(serial, GroupId{group});
}

Result<> put_marker(Disk& disk, Instant started, Instant unspooled_from) {
  std::array<std::uint8_t, 2 * sizeof(Instant)> bytes{};
  store(bytes.data(), started);
  store(&bytes[sizeof(Instant)], unspooled_from);
  Result<std::shared_ptr<File>> file = disk.open(marker_path);
  if (!file) file = TRY(disk.create(marker_path));
  TRY((*file)->write(0, bytes));
  TRY((*file)->sync());
  return disk.sync_folder("");
}

}  // namespace

// ---- Starting ----

std::map<GroupId, Spool::Remains> Spool::recover() {
  started_ = context_.clock;
  started_at_ = context_.now.steady;
  if (Result<> marked = recover_marker(); !marked) on_trouble(marked.error());
  std::map<GroupId, Remains> remains;
  const Result<std::vector<std::string>> names = disk_.list("");
  if (!names) on_trouble(names.error());
  std::vector<std::pair<Instant, Parcel>> parcels;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    const auto parsed = parse_name(name);
    if (!parsed) continue;
    next_serial_ = std::max(next_serial_, parsed->first + 1);
    if (Result<> read = recover_file(name, parcels, remains[parsed->second].sensors); !read) {
      on_trouble({read.error().code, fmt::format("{}: {}", name, read.error().message)});
    }
  }
  // After a kill they may be only in the kernel's memory, and this run reports no loss from before
  // it.
  for (const FilePtr& file : files_) unsynced_.insert(file->path);
  if (!unsynced_.empty()) start_sync();
  std::ranges::stable_sort(parcels, {}, &std::pair<Instant, Parcel>::first);
  std::map<const SpoolFile*, Uptime> newest;
  Uptime order = long_ago;
  for (auto& [arrived, parcel] : parcels) {
    parcel.arrival = {order += 1ns, started_at_, never, Origin::recovered};
    newest[parcel.extent->file.get()] = order;
    context_.counts.offered += parcel.count;
    remains[parse_name(parcel.extent->file->path)->second].parcels.push_back(std::move(parcel));
  }
  for (const FilePtr& file : files_) {
    if (newest.contains(file.get())) file->newest = newest[file.get()];
  }
  if (!parcels.empty()) RARE_PATH("gateway: a spool is recovered");
  return remains;
}

Result<> Spool::recover_marker() {
  if (const Result<std::shared_ptr<File>> file = disk_.open(marker_path)) {
    std::array<std::uint8_t, 2 * sizeof(Instant)> bytes{};
    const bool whole = (*file)->read(0, bytes).value_or(0) == bytes.size();
    const Instant began = whole ? load<Instant>(bytes.data()) : started_;
    if (whole) unspooled_before_ = load<Instant>(&bytes[sizeof(Instant)]);
    const Instant from = std::clamp(began, Instant{}, started_);
    context_.counts.lost_span = {from, started_};
    owes_lost_span_ = true;
    owed_from_ = from;
    return put_marker(disk_, from, from);
  }
  return put_marker(disk_, started_, end_of_time);
}

// A kill may have torn the last entry. Damage before that hides all that follows it.
Result<> Spool::recover_file(const std::string& path,
                             std::vector<std::pair<Instant, Parcel>>& parcels,
                             std::set<SensorId>& sensors) {
  const std::shared_ptr<File> opened = TRY(disk_.open(path));
  const std::uint64_t size = TRY(opened->size());
  const FilePtr& file =
      files_.emplace_back(new SpoolFile{path, size, size, false, false, long_ago});
  bytes_ += size;
  for (std::uint64_t offset = 0; offset < size;) {
    const std::uint64_t start = offset;
    const Result<SpoolLabel> label = read_label(*opened, offset);
    const bool may_be_torn = context_.counts.lost_span && size - start <= Parcel::bytes_max;
    if (!label && !may_be_torn) return fail(label.error());
    if (!label || (offset += label->body_size) > size) break;
    sensors.insert(label->sensors.begin(), label->sensors.end());
    narrow_lost_span(label->written);
    parcels.emplace_back(label->arrived, Parcel{.count = label->count,
                                                .drained = label->drained,
                                                .greatest_base = label->greatest_base,
                                                .has_untimed = label->has_untimed,
                                                .extent = {{file, start, offset - start}}});
  }
  return {};
}

void Spool::narrow_lost_span(Instant alive_at) {
  std::optional<GatewayStatus::Span>& span = context_.counts.lost_span;
  if (!span) return;
  span->from = std::clamp(std::min(alive_at, unspooled_before_) - loss_max, span->from, span->to);
}

void Spool::on_lost_span_told() {
  if (!std::exchange(owes_lost_span_, false) || marked_closed_) return;
  write_marker(trouble_ ? started_ : end_of_time);
}

// ---- Writing ----

std::optional<SpoolExtent> Spool::write(GroupId group, const Parcel& label, RunTable& records) {
  const std::uint64_t limit = context_.setup.options.spool_bytes;
  const bool refused_before = std::exchange(refused_, true);
  if (context_.now.steady < retry_at_) {
    troubled_at_ = context_.now.steady;
    return std::nullopt;
  }
  if (bytes_ + records.bytes() > limit) {
    RARE_PATH("gateway: the spool is full");
    on_trouble({ErrorCode::overloaded, fmt::format("it is full, at {} bytes", limit)});
    return std::nullopt;
  }
  if (unwritten_bytes_ > unwritten_bytes_max) {
    on_trouble({ErrorCode::overloaded, "its disk does not keep up"});
    return std::nullopt;
  }
  refused_ = refused_before;
  const FilePtr& file = file_for(group);
  const Uptime earliest = label.arrival.earliest;
  SpoolLabel stored{earliest < started_at_ ? beginning_of_time : context_.clock_at(earliest),
                    context_.clock, label.drained, context_.greatest_base_of(label),
                    label.has_untimed};
  for (const RunTable::Run& run : records.runs()) {
    for (std::uint32_t nth = 0; nth < run.count; ++nth) {
      const SensorId sensor = records.key(run, nth).sensor;
      if (file->sensors.insert(sensor).second) stored.sensors.push_back(sensor);
    }
  }
  const std::size_t before = file->pending.size();
  encode_entry(std::move(stored), records, context_.scratch.content.saved, file->pending);
  const SpoolExtent extent{file, file->size, file->pending.size() - before};
  file->size += extent.size;
  file->newest = context_.now.steady;
  bytes_ += extent.size;
  unwritten_bytes_ += extent.size;
  RARE_PATH("gateway: records are spooled");
  return extent;
}

const Spool::FilePtr& Spool::file_for(GroupId group) {
  FilePtr& file = current_[group];
  const std::uint64_t most =
      std::min(file_size_max, context_.setup.options.spool_bytes / files_min);
  if (!file || file->failed || file->size >= most) {
    if (file) file->sensors = {};
    file = files_.emplace_back(
        new SpoolFile{.path = fmt::format("{}-{}.spool", next_serial_++, raw(group)),
                      .begun = context_.now.steady});
  }
  return file;
}

// It gets one more try, however lately it failed.
void Spool::close() {
  if (!std::exchange(closing_, true)) retry_at_ = long_ago;
}

void Spool::flush(Uptime oldest_pending) {
  const bool refused = std::exchange(refused_, false);
  rewriting_ = rewriting_ && refused;
  for (const FilePtr& file : files_) {
    if (!file->pending.empty()) start_write(file);
  }
  forget_before(oldest_pending);
  if (!syncing_ && !unsynced_.empty()) start_sync();
  const Uptime calm_at = std::max(retry_at_, closing_ ? long_ago : troubled_at_ + rest);
  if (trouble_ && !refused && !any_torn() && context_.now.steady > calm_at) {
    end_trouble();
  }
  if (closing_ && !marked_closed_ && jobs_ == 0) {
    marked_closed_ = true;
    if (trouble_ && oldest_pending != never) return write_marker(unspooled_from_);
    run(write_lane, [&disk = disk_]() -> Result<> {
      TRY(disk.remove(marker_path));
      return disk.sync_folder("");
    });
  }
}

// Not before the marker is written: the trouble may be that there is none to report a kill.
void Spool::end_trouble() {
  if (std::exchange(ending_trouble_, true)) return;
  write_marker(end_of_time, [this, began = context_.now.steady](bool ok) {
    ending_trouble_ = false;
    if (!ok) return;
    if (troubled_at_ > began) return write_marker(unspooled_from_);
    trouble_.reset();
    context_.log({Event::Kind::spool_recovered});
  });
}

void Spool::start_write(const FilePtr& file) {
  const SharedBytes bytes(std::exchange(file->pending, {}));
  const std::uint64_t offset = file->size - bytes.size();
  const auto job = [&disk = disk_, path = file->path, offset, bytes]() -> Result<> {
    return TRY(offset == 0 ? disk.create(path) : disk.open(path))->write(offset, bytes.span());
  };
  run(write_lane, job, [this, file, size = bytes.size()](bool ok) {
    unwritten_bytes_ -= size;
    file->failed = file->failed || !ok;
    rewriting_ = rewriting_ || file->failed;
    if (file->failed) return;
    file->written += size;
    unsynced_.insert(file->path);
  });
}

void Spool::start_sync() {
  syncing_ = true;
  const std::set<std::string> paths = std::exchange(unsynced_, {});
  const auto job = [&disk = disk_, paths]() -> Result<> {
    for (const std::string& path : paths) {
      const Result<std::shared_ptr<File>> file = disk.open(path);  // It may have been removed.
      if (file) TRY((*file)->sync());
    }
    return disk.sync_folder("");
  };
  run(sync_lane, job, [this, paths](bool ok) {
    syncing_ = false;
    if (ok) return;
    // What is still in memory is written again. The rest stays in doubt until it has its verdicts.
    for (const FilePtr& file : files_) {
      if (!paths.contains(file->path)) continue;
      file->failed = file->torn = rewriting_ = true;
      file->written = 0;
    }
    if (trouble_) write_marker(unspooled_from_);
  });
}

void Spool::forget_before(Uptime oldest_pending) {
  std::erase_if(current_, [&](const auto& entry) {
    const SpoolFile& file = *entry.second;
    return file.newest < oldest_pending || file.begun + rest < oldest_pending;
  });
  std::erase_if(files_, [&](const FilePtr& file) {
    if (file->newest >= oldest_pending) return false;
    bytes_ -= file->size;
    run(write_lane, [&disk = disk_, path = file->path]() -> Result<> {
      return disk.open(path) ? disk.remove(path) : Result<>{};
    });
    return true;
  });
}

void Spool::write_marker(Instant unspooled_from, std::function<void(bool)> done) {
  Instant started = started_;
  if (any_torn()) unspooled_from = started_;
  if (owes_lost_span_) started = unspooled_from = owed_from_;
  const auto job = [&disk = disk_, started, unspooled_from] {
    return put_marker(disk, started, unspooled_from);
  };
  run(sync_lane, job, std::move(done));
}

// ---- Reading ----

bool Spool::read(Parcel& parcel) {
  CHECK(!parcel.records && parcel.extent, "a parcel is in memory or in the spool");
  const bool failed = parcel.read && parcel.read->failed && parcel.read->tries < read_tries_max;
  if (failed && context_.now.steady < parcel.read->begun + Spool::review_every) return false;
  if (!parcel.read || failed) {
    const auto read = parcel.read = std::make_shared<SpoolRead>(
        SpoolRead{.tries = failed ? parcel.read->tries + 1 : 1, .begun = context_.now.steady});
    const SpoolExtent& extent = *parcel.extent;
    const auto job = [&disk = disk_, read, path = extent.file->path, start = extent.offset,
                      end = extent.offset + extent.size]() -> Result<> {
      const std::shared_ptr<File> file = TRY(disk.open(path));
      for (std::uint64_t offset = start; offset < end;) {
        Result<SpoolBody> body = read_entry(*file, offset);
        // What a power loss has torn will read no better later, and the seal may be waiting.
        read->damaged = !body && body.error().code == ErrorCode::damaged;
        read->bodies.push_back(TRY(std::move(body)));
      }
      return {};
    };
    run(read_lane, job, [read](bool ok) {
      read->done = true;
      read->failed = !ok && !read->damaged;
    });
  }
  if (!parcel.read->done) return false;
  parcel.records = context_.new_table();
  const bool of_this_run = parcel.extent->file->begun != long_ago;
  std::size_t lost = parcel.count;
  for (const SpoolBody& body : parcel.read->bodies) {
    body.add_to(*parcel.records, context_.layouts, of_this_run, parcel.has);
    lost -= std::min(lost, body.records.size());
  }
  parcel.read.reset();
  parcel.count = parcel.records->size();
  context_.answered += lost;
  context_.counts.lost += lost;
  return true;
}

// ---- Jobs ----

void Spool::run(Lane lane, std::function<Result<>()> job, std::function<void(bool)> done) {
  const auto result = std::make_shared<Result<>>();
  ++jobs_;
  workers_.run(
      lane, [result, job = std::move(job)] { *result = job(); },
      [this, result, done = std::move(done)] {
        --jobs_;
        if (done) done(result->has_value());
        if (*result) return;
        retry_at_ = context_.now.steady + rest;
        on_trouble(result->error());
      });
}

void Spool::on_trouble(Error error) {
  troubled_at_ = context_.now.steady;
  if (std::exchange(trouble_, std::move(error))) return;
  ++context_.counts.spool_failures;
  write_marker(unspooled_from_ = context_.clock);
  context_.log({.kind = Event::Kind::spool_failed, .why = trouble_->message});
}

}  // namespace freezeframe::gateway
