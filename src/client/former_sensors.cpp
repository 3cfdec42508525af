#include "client/former_sensors.h"

#include <fcntl.h>

#include "base/codec.h"
#include "client/gateway_spool.h"
#include "formats/characters.h"
#include "runtime/descriptor.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::gateway {
namespace {

constexpr std::size_t listed_sensor_size = sizeof(SensorId) + sizeof(std::uint32_t);

// An id may mean another sensor in another life of the dataset, or after the directory's losses.
std::uint32_t check_of(const Dataset& dataset, SensorId sensor) {
  const std::array<std::uint64_t, 3> facts{raw(sensor), raw(dataset.life),
                                           dataset.lost_labels.size()};
  return static_cast<std::uint32_t>(
      checksum({reinterpret_cast<const std::uint8_t*>(facts.data()), sizeof facts}));
}

void list_sensor(const Dataset& dataset, SensorId sensor, Bytes& out) {
  codec::Writer writer(out);
  writer.put(sensor);
  writer.put(check_of(dataset, sensor));
}

Result<> append_to(const std::filesystem::path& path, ByteSpan bytes) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (file && ::write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return {};
  return fail_errno("write", path.native());
}

Result<> sync_file(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ::fdatasync(file.get()) != 0) return fail_errno("sync", path.native());
  return sync_names_in(path.parent_path());
}

}  // namespace

FormerSensors::FormerSensors(const GatewayOptions& options, std::string_view cluster) {
  if (options.spool.empty() || !options.adopts_on_arrival) return;
  path_ = spool_stem(options, cluster) + ".sensors";
  const Result<std::string> text = read_whole_file(path_, SIZE_MAX);
  if (!text && text.error().code != ErrorCode::not_found) log_spool_failure(text.error());
  if (!text) return;
  ByteSpan rest = formats::as_bytes(*text);
  for (; rest.size() >= listed_sensor_size; rest = rest.subspan(listed_sensor_size))
    found_.push_back({load<SensorId>(rest.data()), load<std::uint32_t>(&rest[sizeof(SensorId)])});
  must_rewrite_ = !rest.empty();
}

std::vector<SensorId> FormerSensors::listed() const {
  std::vector<SensorId> sensors;
  std::ranges::transform(found_, std::back_inserter(sensors), &Entry::sensor);
  return sensors;
}

void FormerSensors::recall(const Dataset& dataset) {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : std::exchange(found_, {})) {
    const Sensor* sensor = dataset.find(entry.sensor);
    const bool is_sound = entry.check == check_of(dataset, entry.sensor);
    const bool is_due = is_sound && (sensor == nullptr || !sensor->retired);
    const bool is_new = is_due && all_.insert(entry.sensor).second;
    must_rewrite_ = must_rewrite_ || !is_new;
    if (is_new && sensor != nullptr) undecided_.insert(entry.sensor);
  }
}

void FormerSensors::add(const Dataset& dataset, std::span<const SensorId> sensors) {
  if (path_.empty()) return;
  const std::lock_guard lock(mutex_);
  Bytes added;
  for (const SensorId sensor : sensors) {
    undecided_.erase(sensor);
    taken_unasked_.erase(sensor);
    if (all_.insert(sensor).second) list_sensor(dataset, sensor, added);
  }
  if (added.empty()) return;
  is_synced_ = false;
  if (!append_to(path_, added)) must_rewrite_ = true;  // That reports an error that lasts.
}

std::vector<SensorId> FormerSensors::undecided() const {
  const std::lock_guard lock(mutex_);
  return {undecided_.begin(), undecided_.end()};
}

std::vector<SensorId> FormerSensors::taken_unasked() const {
  const std::lock_guard lock(mutex_);
  return {taken_unasked_.begin(), taken_unasked_.end()};
}

void FormerSensors::on_taken(std::span<const SensorId> sensors) {
  const std::lock_guard lock(mutex_);
  for (const SensorId sensor : sensors) taken_unasked_.insert(undecided_.extract(sensor));
}

void FormerSensors::forget(std::span<const SensorId> sensors) {
  const std::lock_guard lock(mutex_);
  for (const SensorId sensor : sensors) {
    if (undecided_.erase(sensor) + taken_unasked_.erase(sensor) == 0) continue;
    all_.erase(sensor);
    must_rewrite_ = true;
  }
}

// No caller waits for the disk meanwhile, so what one adds during a rewriting needs another.
void FormerSensors::sync(const Dataset& dataset) {
  std::unique_lock lock(mutex_);
  const bool rewrites = std::exchange(must_rewrite_, false);
  if (std::exchange(is_synced_, true) && !rewrites) return;
  Bytes whole;
  if (rewrites) {
    for (const SensorId sensor : all_) list_sensor(dataset, sensor, whole);
  }
  lock.unlock();
  const Result<> synced =
      rewrites ? replace_whole_file(path_, formats::as_text(whole)) : sync_file(path_);
  if (!synced) log_spool_failure(synced.error());
  lock.lock();
  must_rewrite_ = must_rewrite_ || !synced || (rewrites && !is_synced_);
}

}  // namespace freezeframe::gateway
