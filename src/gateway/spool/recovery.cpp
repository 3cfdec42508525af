// What a spool finds at its start: records to offer again, and spans that may be lost.
#include <charconv>

#include "base/check.h"
#include "gateway/spool/entry.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {
namespace {

// Between the directory's clock and a gateway's.
constexpr Duration clock_slack = 1s;

// Names are SERIAL-GROUP.spool.
std::optional<std::pair<std::uint64_t, GroupId>> parse_name(std::string_view name) {
  std::uint64_t serial = 0;
  std::uint32_t group = 0;
  const char* dash = std::from_chars(name.begin(), name.end(), serial).ptr;
  if (dash != name.end()) std::from_chars(dash + 1, name.end(), group);
  if (name != fmt::format("{}-{}.spool", serial, group)) return std::nullopt;
  return std::pair(serial, GroupId{group});
}

// A lost label takes with it the names of sensors that later entries have too.
void add_sensors_of_entry(File& file, std::uint64_t offset, std::set<SensorId>& sensors) {
  if (const Result<SpoolBody> body = read_entry(file, offset)) {
    sensors.insert(body->records.sensor.begin(), body->records.sensor.end());
  }
}

void note_written(Spool::LastWritten& last, std::uint64_t version, Instant at) {
  last[version] = std::max(last[version], at);
}

}  // namespace

void Spool::recover(std::optional<Instant> lost_from) {
  started_ = context_.clock;
  started_at_ = context_.now.steady;
  Result<std::vector<std::string>> names = disk_.list("");
  if (!names) {
    // The files are left for the next run, and no new one may have the name of any.
    next_serial_ = (context_.random() >> 2) | (std::uint64_t{1} << 62);
    on_trouble(names.error());
    names.emplace();
  }
  const LastMarkers last = marker_.read(*names, {started_, started_at_});
  if (lost_from) add_to_lost_span(*lost_from);
  for (const std::string& name : *names) look_at(name, last.killed);
  heed(last);
  inherit(end_of_time);
  stated_ = statement();
  began_ = stated_.safe_through;
  const Result<> marked = marker_.put(began_, stated_);
  vouches_ = marked_ = marked.has_value();
  if (!marked) on_trouble(marked.error());
  start_sync();
}

void Spool::look_at(const std::string& name, const std::optional<Marker>& killed) {
  const auto parsed = parse_name(name);
  if (!parsed) return;
  next_serial_ = std::max(next_serial_, parsed->first + 1);
  recover_file(name, parsed->second, killed);
}

void Spool::inherit(Instant lost_from) {
  if (lost_from != end_of_time) add_to_lost_span(lost_from);
  for (const Left& left : found_) {
    SpoolFile& file = *left.file;
    file.kept = file.size;
    file.heard_at = context_.clock_read_at - (context_.clock - file.heard_after);
    if (file.end != SpoolFile::End::removed) add_to_lost_span(file.heard_after);
    // After a kill it may be only in the kernel's memory, and this run reports no loss from before.
    unsynced_.insert(file.path);
  }
  order_what_is_left();
}

// A file that is cut between two entries, emptied or removed shows no damage of its own.
void Spool::heed(const LastMarkers& last) {
  const auto find = [this](const std::string& name) {
    const auto file = std::ranges::find(files_, name, &SpoolFile::path);
    return file != files_.end() ? file->get() : nullptr;
  };
  const auto size_of = [&](const std::string& name) {
    if (std::ranges::count(unsent_files_, name) > 0) return UINT64_MAX;
    return find(name) != nullptr ? find(name)->size : 0;
  };
  if (const Instant from = last.lost_from(size_of); from != end_of_time) add_to_lost_span(from);
  for (const ListedFile& listed : last.files()) {
    SpoolFile* file = find(listed.name);
    if (file != nullptr) file->heard_after = listed.heard_after;
    if (size_of(listed.name) >= listed.size) continue;
    if (file != nullptr && file->end != SpoolFile::End::removed) continue;
    if (file != nullptr) file->end = SpoolFile::End::set_aside;
    on_trouble({ErrorCode::damaged, listed.name + ": it is missing or cut short"});
  }
  if (last.are_harmed()) on_trouble({ErrorCode::damaged, "its marker is missing or damaged"});
}

// A clock that is now behind the last run's must not empty the span.
void Spool::add_to_lost_span(Instant from) {
  from = std::clamp(from, any_time, end_of_time - loss_max);
  lost_.add({from, from < context_.clock ? context_.clock : from + loss_max});
  context_.counts.lost_span = lost_.span();
}

// A kill may leave a file empty, but only a list of the files can tell that from damage.
void Spool::recover_file(const std::string& path, GroupId group,
                         const std::optional<Marker>& killed) {
  Left left;
  Result<> read;
  for (int tries = 0; tries == 0 || (!read && tries < read_tries_max); ++tries) {
    left = {.file = std::make_shared<SpoolFile>(
                SpoolFile{.path = path, .group = group, .begun = long_ago}),
            .group = group};
    read = read_labels(left, killed.has_value());
  }
  SpoolFile& file = *left.file;
  if (is_of_another_life(left)) return leave_unsent(left);
  if (file.size == 0 && !(killed && killed->files)) file.end = SpoolFile::End::set_aside;
  if (!read) file.end = SpoolFile::End::stays;
  if (file.end != SpoolFile::End::removed) {
    RARE_PATH("gateway: a file of the spool is damaged");
    const Error why = read ? Error{ErrorCode::damaged, "it is damaged"} : read.error();
    on_trouble({why.code, fmt::format("{}: {}", path, why.message)});
  }
  bytes_ += file.size;
  bytes_of_[group] += file.size;
  file.newest = never;
  files_.push_back(left.file);
  found_.push_back(std::move(left));
}

// A kill may cut the last entry short. But so may damage, and then what followed was safe by the
// marker's word.
Result<> Spool::read_labels(Left& left, bool killed) {
  SpoolFile& file = *left.file;
  const std::shared_ptr<File> opened = TRY(disk_.open(file.path));
  file.size = file.written = TRY(opened->size());
  for (std::uint64_t offset = 0; offset < file.size;) {
    const std::uint64_t start = offset;
    const Result<SpoolLabel> label = read_label(*opened, offset);
    if (!label && label.error().code != ErrorCode::damaged) return fail(label.error());
    if (label) {
      left.life = label->life;
      left.written = std::max(left.written, label->written);
      if (label->settings_version)
        note_written(left.last_written, *label->settings_version, label->written);
      file.heard_after = label->heard_after;
      file.sensors_correction = label->sensors_correction;
      offset += label->body_size;
      if (!label->unconfirmed_at && label->boot != BootId{})
        boots_[label->boot] = nearest_stampable(label->machine_started);
    }
    if (!label || offset > file.size) {
      const bool cut_short = label || file.size - start < entry_head_size;
      if (!killed || !cut_short) file.end = SpoolFile::End::set_aside;
      if (killed && cut_short && (label || start > 0)) add_to_lost_span(file.heard_after);
      offset = TRY(find_entry(*opened, start + 1, file.size));
      continue;
    }
    left.sensors.insert(label->sensors.begin(), label->sensors.end());
    if (file.end != SpoolFile::End::removed) add_sensors_of_entry(*opened, start, left.sensors);
    left.parcels.emplace_back(
        label->arrived, Parcel{.count = label->count,
                               .greatest_base = label->greatest_base,
                               .has_untimed = label->has_untimed,
                               .left_at = label->unconfirmed_at ? end_of_time : label->written,
                               .left_drained = label->drained,
                               .left_came = arrival_of(*label),
                               .extent = {{left.file, start, offset - start}}});
  }
  return {};
}

// Within one boot the uptimes put all runs' records in order, whatever their clocks showed.
Uptime Spool::arrival_of(const SpoolLabel& label) const {
  if (label.arrived <= beginning_of_time) return long_ago;
  const Uptime now = context_.now.steady;
  if (!is_same_boot(label.boot, boot_)) return std::min(Uptime{}, now);
  const Duration uptime =
      nearest_stampable(label.arrived) - nearest_stampable(label.machine_started);
  return std::clamp(Uptime{uptime}, long_ago, now);
}

// Their arrivals become uptimes from before this run, in the same order.
void Spool::order_what_is_left() {
  std::vector<std::pair<Left*, std::pair<Instant, Parcel>*>> all;
  for (Left& left : found_) {
    left.file->newest = long_ago;
    for (auto& dated : left.parcels) all.emplace_back(&left, &dated);
  }
  std::ranges::stable_sort(all, {}, [](const auto& each) {
    return std::pair(each.second->second.left_came, each.second->first);
  });
  for (const auto& [left, dated] : all) {
    dated->second.arrival = {last_left_ += 1ns, context_.now.steady, never, Origin::recovered};
    left->file->newest = last_left_;
    context_.counts.offered += dated->second.count;
  }
  had_remains_ = had_remains_ || !all.empty();
  if (!all.empty()) RARE_PATH("gateway: a spool is recovered");
  std::ranges::move(std::exchange(found_, {}), std::back_inserter(left_));
}

// An earlier release wrote down no life. Its dataset at least cannot be younger than its records.
bool Spool::is_of_another_life(const Left& left) const {
  const Dataset& dataset = *context_.dataset;
  if (left.life != Life{} && dataset.life != Life{}) return left.life != dataset.life;
  return !left.parcels.empty() && dataset.created && left.written + clock_slack < *dataset.created;
}

bool Spool::is_in_catalog(const Left& left) const {
  const auto is_known = [this](SensorId id) { return context_.dataset->find(id) != nullptr; };
  return left.parcels.empty() ||
         (!context_.roster_of(left.group).empty() && std::ranges::all_of(left.sensors, is_known));
}

void Spool::leave_unsent(const Left& left) {
  RARE_PATH("gateway: a spool is of another life");
  std::uint64_t count = 0;
  for (const auto& [arrived, parcel] : left.parcels) count += parcel.count;
  context_.counts.unsent += count;
  unsent_files_.push_back(left.file->path);
}

// The catalogue may be older than the spool, if the directory is away. Then a group's records stay
// in the spool until it has the group and their sensors, or is known to be whole.
std::map<GroupId, Spool::Remains> Spool::take_remains() {
  std::set<GroupId> waiting;
  awaits_sensors_ = false;
  std::erase_if(left_, [&](const Left& left) {
    if (is_in_catalog(left)) return false;
    const auto must_fetch = [this](SensorId id) { return context_.must_fetch(id); };
    const bool fetches = std::ranges::count_if(left.sensors, must_fetch) > 0;
    awaits_sensors_ = awaits_sensors_ || fetches;
    if (fetches || context_.catalog_fetches == 0) {
      waiting.insert(left.group);
      return false;
    }
    const std::uint64_t before = context_.counts.unsent;
    leave_unsent(left);
    context_.answered += context_.counts.unsent - before;
    bytes_ -= left.file->size;
    bytes_of_[left.group] -= left.file->size;
    std::erase(files_, left.file);
    return true;
  });
  std::map<GroupId, Remains> remains;
  for (Left& left : std::exchange(left_, {})) {
    if (waiting.contains(left.group)) {
      left_.push_back(std::move(left));
    } else if (!left.parcels.empty()) {
      Remains& own = remains[left.group];
      own.sensors.insert(left.sensors.begin(), left.sensors.end());
      own.heard_after = std::min(own.heard_after, left.file->heard_after);
      for (const auto& [version, at] : left.last_written)
        note_written(own.last_written, version, at);
      const auto sensors = std::make_shared<const std::set<SensorId>>(std::move(left.sensors));
      for (auto& dated : left.parcels)
        own.parcels.emplace_back(std::move(dated.second)).sensors = sensors;
    }
  }
  return remains;
}

}  // namespace freezeframe::gateway
