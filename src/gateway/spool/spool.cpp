#include "gateway/spool/spool.h"

#include <cmath>

#include "base/check.h"
#include "gateway/clock/clock_doubts.h"
#include "gateway/spool/entry.h"
#include "gateway/spool/spooled_runs.h"
#include "wire/frame_keys.h"

namespace freezeframe::gateway {

struct SpoolRead {
  bool done = false;
  bool damaged = false;
  bool failed = false;
  int tries = 1;
  Uptime begun;
  std::vector<StoredEntry> entries;
};

namespace {

constexpr std::uint64_t file_size_max = 32 << 20;
constexpr std::uint64_t files_min = 8;  // In a full share, so that room is made in steps.

constexpr Duration forecast_every = 1s;
constexpr Duration forecast_max = std::chrono::years(100);

// A disk that is this far behind counts as failing.
constexpr std::uint64_t unwritten_bytes_max = 64 << 20;

// P10. Encoding all that a slow disk has left in one turn would make the gateway seem silent.
constexpr std::uint64_t review_bytes_max = 4 << 20;

// A failing disk is left alone for this long, and a file that is partly done with is ended.
constexpr Duration rest = 10 * Spool::review_every;

// A sync must not delay a write, which is enough to survive a kill.
constexpr Lane write_lane = Lane::archive;
constexpr Lane sync_lane = Lane::upkeep;

// The seal may be waiting for a read, so that must not give way to others.
constexpr Lane read_lane = Lane::lookup;

// Goes on past damage, and fails with the first error.
Result<> read_entries(File& file, std::uint64_t offset, std::uint64_t end, SpoolRead& read) {
  Result<> outcome;
  while (offset < end) {
    const std::uint64_t start = offset;
    Result<StoredEntry> entry = read_stored_entry(file, offset);
    if (entry) {
      read.entries.push_back(std::move(*entry));
      continue;
    }
    // What a power loss has torn will read no better later, and the seal may be waiting.
    read.damaged = entry.error().code == ErrorCode::damaged;
    if (!read.damaged) return fail(entry.error());
    if (outcome) outcome = fail(entry.error());
    offset = find_entry(file, start + 1, end).value_or(end);
  }
  return outcome;
}

// The first spare key is also the usual one of a frame that falls between two reports, and of an
// early frame of a sensor that counts none.
bool has_spare_key(const Context& context, const Record& frame) {
  const auto [first, second] = spare_keys(frame.key.sensor, frame.time);
  const Sensor* sensor = frame.key == first ? context.dataset->find(frame.key.sensor) : nullptr;
  if (sensor == nullptr) return frame.key == second;
  const Offer offer{frame.key, frame.time, frame.flags, frame.values};
  if (context.setup.options.session_of(offer, sensor->timing) != 0)
    return (frame.flags & came_early) == 0;
  const double rate = sensor->timing.rate;
  if (rate > INT16_MAX || rate * INT16_MAX < 1) return false;
  return is_regular(frame.time, static_cast<std::int16_t>(std::round(rate < 1 ? -1 / rate : rate)));
}

// A frame that has a spare key may also be under its usual one, in this spool or with the other of
// a pair. That copy gives way to its content key, so the two are one record only if this has it
// too.
void replace_spare_keys(const Context& context, Records& frames) {
  for (std::size_t row = 0; row < frames.size(); ++row) {
    const Record frame = frames[row];
    if (!has_spare_key(context, frame)) continue;
    frames.seq[row] = content_key(frame.key.sensor, frame.time, frame.flags, frame.values).seq;
  }
}

}  // namespace

// ---- Writing ----

// A rewriting starts afresh in each review, so it must end within one.
bool Spool::puts_off() {
  const bool enough = review_bytes_ >= review_bytes_max && !rewriting_ && !closing_;
  put_off_ = put_off_ || enough;
  return enough;
}

Shares Spool::shares() const {
  Shares shares(limit_, groups_);
  for (const auto& [group, bytes] : bytes_of_) shares.count(bytes);
  return shares;
}

// A group has its reserve whatever the others have taken, as they may have before it had a sensor
// here, or under a higher limit. At a clean stop the rest is given out too. But the reserves within
// a fixed limit are left for the next run, since the disk may have no more room.
bool Spool::has_room(GroupId group, std::uint64_t bytes) {
  const std::uint64_t used = bytes_of_[group];
  const Shares shares = this->shares();
  if (bytes <= shares.own_room(used)) return true;
  const bool fits = bytes_ + bytes <= limit_;
  const std::uint64_t last_room =
      context_.setup.options.spool_bytes ? shares.last_room(used) : UINT64_MAX;
  if (fits && bytes <= (closing_ ? last_room : shares.room(used))) return true;
  RARE_PATH("gateway: the spool is full");
  on_trouble({ErrorCode::overloaded,
              fits ? fmt::format("group {}'s share of it is full, at {} bytes", raw(group), used)
                   : fmt::format("it is full, at {} bytes", limit_)});
  return false;
}

// The groups are taken to grow in proportion to what they have.
void Spool::forecast(Uptime oldest_pending) {
  const std::chrono::duration<double> since = context_.now.steady - forecast_at_;
  if (since < forecast_every) return;
  forecast_at_ = context_.now.steady;
  const std::uint64_t before = std::exchange(bytes_at_forecast_, bytes_);
  full_in_.reset();
  // A standby keeps each record for the lateness, with nothing amiss.
  const Uptime overdue = forecast_at_ - context_.dataset->longest_lateness() - forecast_every;
  if (before == 0 || bytes_ <= before || oldest_pending > overdue) return;
  const std::uint64_t used = std::ranges::max(bytes_of_ | std::views::values);
  const auto real = [](std::uint64_t bytes) { return static_cast<double>(bytes); };
  const double room =
      real(shares().own_room(used)) * real(bytes_) / real(used) + real(shares().common_room(used));
  full_in_ = std::chrono::round<Duration>(
      std::min<std::chrono::duration<double>>(since * room / real(bytes_ - before), forecast_max));
}

void Spool::describe(GatewayStatus& status) const {
  status.spooled_bytes = bytes_;
  status.spool_trouble = trouble_;
  status.spool_limit = limit_;
  status.spool_full_in = full_in_;
}

std::optional<SpoolExtent> Spool::write(GroupId group, const Parcel& label, RunTable& records,
                                        const SharedBytes& batch,
                                        std::optional<Uptime> rewritten_as) {
  const bool refused_before = std::exchange(refused_, true);
  if (context_.now.steady < retry_at_) {
    troubled_at_ = context_.now.steady;
    ++setbacks_;
    return std::nullopt;
  }
  if (!has_room(group, records.bytes())) return std::nullopt;
  if (unwritten_bytes_ > unwritten_bytes_max) {
    on_trouble({ErrorCode::overloaded, "its disk does not keep up"});
    return std::nullopt;
  }
  refused_ = refused_before;
  const FilePtr& file = file_for(group);
  // A record that the spool has already has its place in the order, too.
  Uptime earliest = label.arrival.unspooled == never
                        ? label.arrival.earliest
                        : std::max(label.arrival.unspooled, started_at_);
  if (rewriting_) earliest = rewritten_as.value_or(label.arrival.earliest);
  SpoolLabel stored{earliest < started_at_ ? beginning_of_time : context_.clock_at(earliest),
                    context_.clock, label.drained, context_.greatest_base_of(label),
                    label.has_untimed};
  // A copy of an earlier run's records must not pass older ones that are in that run's files.
  if (label.left_came > long_ago) stored.arrived = context_.clock_at(*label.left_came);
  stored.settings_version = context_.dataset->settings_version;
  if (!context_.clock_confirmed) {
    stored.unconfirmed_at = context_.clock_read_at;
    stored.greatest_base = label.greatest_base;
    stored.sensors_correction = hear_sensors(records);
  }
  stored.boot = boot_;
  stored.machine_started = context_.clock_at(Uptime{});
  stored.life = context_.dataset->life;
  stored.heard_after = file->heard_after;
  const std::size_t before = file->pending.size();
  file->pending.reserve(file->last_write + file->last_write / 2);
  const bool in_runs = label.is_long && suits_runs(records);
  encode_entry(std::move(stored), records,
               in_runs ? encode_runs(records, context_.scratch.sheets) : batch, file->sensors,
               context_.scratch.content.saved, file->pending);
  SpoolExtent extent{file, file->size, file->pending.size() - before};
  file->size += extent.size;
  file->newest = context_.now.steady;
  bytes_ += extent.size;
  bytes_of_[group] += extent.size;
  unwritten_bytes_ += extent.size;
  review_bytes_ += extent.size;
  RARE_PATH("gateway: records are spooled");
  return extent;
}

Duration Spool::hear_sensors(const RunTable& records) {
  records.for_each([this](const Offer& offer, Instant base, std::uint32_t /*layout*/) {
    if ((offer.flags & (unjudged | flag::untimed)) != unjudged) return;
    sensors_time_.hear(raw(offer.key.sensor),
                       base.time_since_epoch() - came_of(offer).time_since_epoch());
  });
  const Duration own = context_.clock_at(Uptime{}).time_since_epoch();
  return sensors_time_.correct(own) - own;
}

const Spool::FilePtr& Spool::file_for(GroupId group) {
  FilePtr& file = current_[group];
  const std::uint64_t most =
      std::min(file_size_max, limit_ / files_min / std::max<std::size_t>(groups_, 1));
  if (!file || file->failed || file->size >= most) {
    if (file) file->sensors = std::vector<bool>();
    file = files_.emplace_back(
        new SpoolFile{.path = fmt::format("{}-{}.spool", next_serial_++, raw(group)),
                      .group = group,
                      .begun = context_.now.steady,
                      .heard_after = heard_safely_through()});
    file->heard_at = context_.clock_read_at - (context_.clock - file->heard_after);
  }
  return file;
}

// It gets one more try, however lately it failed.
void Spool::close() {
  if (!std::exchange(closing_, true)) retry_at_ = long_ago;
}

void Spool::flush(Uptime arrived_by, const Pending& pending) {
  const Uptime oldest_pending = pending.oldest;
  const Uptime now = context_.now.steady;
  review_bytes_ = 0;
  const bool put_off = std::exchange(put_off_, false);
  const bool refused = std::exchange(refused_, false) || put_off;
  rewriting_ = rewriting_ && refused;
  for (const FilePtr& file : files_) {
    if (!file->pending.empty()) start_write(file);
  }
  lost_.follow_clock(context_.clock_at(started_at_) - started_, context_.clock_confirmed);
  context_.counts.lost_span = lost_.span();
  forget_spent(pending);
  forecast(oldest_pending);
  start_sync();
  const bool whole = !refused && !any_torn();
  if (context_.drained != beginning_of_time) {
    safety_.on_heard(now,
                     {context_.drained - span_slack,
                      context_.clock_read_at - (context_.clock - context_.drained) - span_slack});
  }
  if (oldest_pending > long_ago) safety_.on_answered(std::min(now, oldest_pending - 1ns));
  if (whole) safety_.on_reviewed(arrived_by);
  const Uptime calm_at = std::max(retry_at_, closing_ ? long_ago : troubled_at_ + rest);
  if (trouble_ && whole && now > calm_at) end_trouble();
  tend_marker();
  if (closing_ && jobs_ == 0) {
    end(!lost_.is_owed() &&
        (oldest_pending == never || (!trouble_ && safety_.offered_through() >= now)));
  }
}

// Not before the marker is written: the trouble may be that there is none to report a kill.
void Spool::end_trouble() {
  if (marking_) return;
  marked_ = false;
  write_marker([this, setbacks = setbacks_](bool ok) {
    if (!ok || setbacks_ != setbacks) return;
    trouble_.reset();
    context_.log({Event::Kind::spool_recovered});
  });
}

void Spool::start_write(const FilePtr& file) {
  const SharedBytes bytes(std::exchange(file->pending, {}));
  file->last_write = bytes.size();
  const std::uint64_t offset = file->size - bytes.size();
  const auto job = [&disk = disk_, path = file->path, offset, bytes]() -> Result<> {
    return TRY(offset == 0 ? disk.create(path) : disk.open(path))->write(offset, bytes.span());
  };
  safety_.on_write_begun();
  run(write_lane, job, [this, file, size = bytes.size()](bool ok) {
    safety_.on_write_ended();
    unwritten_bytes_ -= size;
    file->failed = file->failed || !ok;
    if (file->failed) {
      rewriting_ = true;
      return safety_.on_failure();
    }
    file->written += size;
    unsynced_.insert(file->path);
    if (!safety_.is_writing()) start_sync();
  });
}

void Spool::start_sync() {
  if (syncing_) return;
  if (unsynced_.empty()) return safety_.on_synced(safety_.writes_ended());
  syncing_ = true;
  const std::set<std::string> paths = std::exchange(unsynced_, {});
  const auto job = [&disk = disk_, paths]() -> Result<> {
    const auto is_gone = [](const Result<std::shared_ptr<File>>& file) {
      return !file && file.error().code == ErrorCode::not_found;
    };
    // A spent file is removed on another lane, before its sync or during it.
    for (const std::string& path : paths) {
      const Result<std::shared_ptr<File>> file = disk.open(path);
      if (is_gone(file)) continue;
      Result<> synced = TRY(file)->sync();
      if (!synced && !is_gone(disk.open(path))) return synced;
    }
    return disk.sync_folder("");
  };
  std::vector<std::pair<FilePtr, std::uint64_t>> sizes;
  for (const FilePtr& file : files_) {
    if (paths.contains(file->path)) sizes.emplace_back(file, file->written);
  }
  run(sync_lane, job, [this, paths, sizes, writes = safety_.writes_ended()](bool ok) {
    syncing_ = false;
    if (ok) {
      for (const auto& [file, size] : sizes) file->kept = std::max(file->kept, size);
      safety_.on_synced(writes);
      return tend_marker();
    }
    safety_.on_failure();
    // What is still in memory is written again. The rest stays in doubt until it has its verdicts.
    for (const FilePtr& file : files_) {
      if (!paths.contains(file->path)) continue;
      file->failed = file->torn = rewriting_ = true;
      file->written = 0;
    }
    tend_marker();
  });
}

void Spool::on_moved(const std::set<SensorId>& sensors, GroupId from, GroupId to, bool takes_all) {
  for (const SensorId sensor : sensors) lodgings_.on_moved(sensor, from, to, takes_all);
  for (const FilePtr& file : files_) {
    if (file->group == from || file->moved_to.contains(from)) file->moved_to.insert(to);
  }
}

// Each goes by the groups that have its records, or a stuck group would keep every other's files.
Uptime Spool::oldest_in(const SpoolFile& file, const Pending& pending) {
  const bool is_left = file.begun == long_ago;
  if (is_left ? has_remains() : file.begun <= pending.rerouted_at) return pending.oldest;
  const auto oldest_of = [&](const auto& groups) {
    Uptime oldest = never;
    for (const GroupId group : groups) oldest = std::min(oldest, pending.of_group.at(group));
    return oldest;
  };
  if (is_left) return oldest_of(lodgings_.of(file.group) | std::views::keys);
  return std::min(pending.of_group.at(file.group), oldest_of(file.moved_to));
}

void Spool::forget_spent(const Pending& pending) {
  std::erase_if(current_, [&](const auto& entry) {
    const SpoolFile& file = *entry.second;
    return std::min(file.newest, file.begun + rest) < oldest_in(file, pending);
  });
  std::erase_if(files_, [&](const FilePtr& file) {
    if (file->newest >= oldest_in(*file, pending)) return false;
    // Until its span is told, a damaged file may be all that shows it.
    if (file->end == SpoolFile::End::set_aside && lost_.is_owed()) return false;
    bytes_ -= file->size;
    bytes_of_[file->group] -= file->size;
    spent_.push_back(file);
    return true;
  });
}

void Spool::remove_spent() {
  for (const FilePtr& file : std::exchange(spent_, {})) {
    run(write_lane, [&disk = disk_, path = file->path, end = file->end]() -> Result<> {
      if (end == SpoolFile::End::stays || !disk.open(path)) return {};
      return end == SpoolFile::End::removed ? disk.remove(path)
                                            : disk.rename(path, path + ".damaged");
    });
  }
}

// ---- The marker ----

// If the clock has been moved since, the span must do for either.
Instant Spool::heard_safely_through() const {
  Safety::Heard heard = safety_.heard_through();
  if (heard.at <= started_at_) heard = {started_, started_at_};
  Instant through = std::min(heard.shown, context_.clock_at(heard.at));
  for (const FilePtr& file : files_) {
    if (file->torn) through = std::min(through, file->heard_after);
  }
  return through;
}

Statement Spool::statement() const {
  Statement statement{std::min(heard_safely_through(), lost_.owed_from()),
                      context_.clock_confirmed ? beginning_of_time : context_.clock_at(Uptime{})};
  for (const FilePtr& file : files_) {
    if (file->kept == 0) continue;
    statement.files.push_back(
        {file->path, file->kept, std::min(file->heard_after, context_.clock_at(file->heard_at))});
  }
  return statement;
}

void Spool::on_lost_span_told() {
  lost_.on_told();
  tend_marker();
}

// A disk that has refused the marker is left alone like any other, until its trouble ends. It may
// be waiting for the room that spent files take.
void Spool::tend_marker() {
  if (marking_) return;
  if (marked_ && (closing_ ? !spent_.empty() : stated_ != statement())) write_marker();
  remove_spent();
}

void Spool::write_marker(std::function<void(bool)> done) {
  marking_ = true;
  ended_clean_.reset();
  stated_ = statement();
  const auto job = [marker = marker_, began = began_, stated = stated_, marked = marked_] {
    return marked ? marker.update(began, stated) : marker.put(began, stated);
  };
  run(marked_ ? write_lane : sync_lane, job, [this, done = std::move(done)](bool ok) {
    marking_ = false;
    marked_ = ok;
    vouches_ = vouches_ || ok;
    if (done) done(ok);
  });
}

void Spool::end(bool clean) {
  const Statement last = statement();
  const bool same_files =
      std::ranges::equal(last.files, stated_.files, [](const auto& one, const auto& other) {
        return one.name == other.name && one.size == other.size;
      });
  if (ended_clean_ == clean && same_files) return;
  marked_ = false;
  if (clean) {
    stated_ = last;
    run(write_lane, [marker = marker_, began = began_, last] { return marker.stop(began, last); });
  } else {
    write_marker();
  }
  ended_clean_ = clean;
}

// ---- Reading ----

void Spool::start_read(Parcel& parcel) {
  const auto read = parcel.read = std::make_shared<SpoolRead>(
      SpoolRead{.tries = parcel.read ? parcel.read->tries + 1 : 1, .begun = context_.now.steady});
  const SpoolExtent& extent = *parcel.extent;
  const auto job = [&disk = disk_, read, path = extent.file->path, start = extent.offset,
                    end = extent.offset + extent.size]() -> Result<> {
    return read_entries(*TRY(disk.open(path)), start, end, *read);
  };
  run(read_lane, job, [read](bool ok) {
    read->done = true;
    read->failed = !ok && !read->damaged;
  });
}

bool Spool::fetch(Parcel& parcel) {
  CHECK(!parcel.records && parcel.extent, "a parcel is in memory or in the spool");
  const bool failed = parcel.read && parcel.read->failed && parcel.read->tries < read_tries_max;
  if (failed && context_.now.steady < parcel.read->begun + Spool::review_every) return false;
  if (!parcel.read || failed) start_read(parcel);
  return parcel.read->done;
}

const StoredEntry* Spool::entry_of(const Parcel& parcel) {
  const std::vector<StoredEntry>& entries = parcel.read->entries;
  return entries.empty() ? nullptr : entries.data();
}

bool Spool::read(Parcel& parcel) {
  // It may have arrivals to date.
  if (!context_.clock_confirmed || !fetch(parcel)) return false;
  parcel.records = context_.new_table();
  const bool of_this_run = parcel.extent->file->begun != long_ago;
  std::size_t lost = parcel.count;
  for (const StoredEntry& entry : parcel.read->entries) {
    if (of_this_run && !parcel.has && add_runs(entry.stored, *parcel.records, context_.layouts)) {
      lost -= std::min<std::size_t>(lost, entry.label.count);
      continue;
    }
    Result<SpoolBody> decoded = entry.decode();
    if (!decoded) {
      parcel.read->failed = true;
      on_trouble(decoded.error());
      continue;
    }
    SpoolBody& body = *decoded;
    if (!of_this_run) {
      const Hindsight known{boot_,
                            {context_.clock_at(started_at_), started_at_},
                            context_.dataset->created.value_or(any_time),
                            context_.dataset->max_skew,
                            boots_,
                            parcel.extent->file->sensors_correction};
      if (context_.clock_doubts != nullptr) context_.clock_doubts->on_left(body, known);
      body.date_arrivals(known);
    }
    if (body.is_of_old_release && context_.setup.options.session_of)
      replace_spare_keys(context_, body.records);
    body.add_to(*parcel.records, context_.layouts, of_this_run, parcel.has);
    lost -= std::min(lost, body.records.size());
  }
  for (const FilePtr& file : files_) {
    if (parcel.read->failed && file == parcel.extent->file) file->end = SpoolFile::End::stays;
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
  ++setbacks_;
  if (std::exchange(trouble_, std::move(error))) return;
  ++context_.counts.spool_failures;
  context_.log({.kind = Event::Kind::spool_failed, .why = trouble_->message});
}

}  // namespace freezeframe::gateway
