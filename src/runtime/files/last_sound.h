// A process that runs for long connects again and again. A file that has become unfit since it
// started must not stop that, so it goes by what the file last held that was sound.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace freezeframe {

// The program sets it. A library's caller is told of an unfit file each time that it connects.
inline std::atomic<bool> keeps_last_sound_files = false;

// Thread-safe.
template <class Content>
class LastSound {
 public:
  // It is never destroyed, since other threads may run on while the process exits.
  static LastSound& of_process() {
    static auto* const all = new LastSound();
    return *all;
  }

  void keep(const std::string& file, Content content) {
    if (!keeps_last_sound_files) return;
    const std::scoped_lock lock(mutex_);
    by_file_.insert_or_assign(file, std::move(content));
  }

  std::optional<Content> find(const std::string& file) {
    if (!keeps_last_sound_files) return std::nullopt;
    const std::scoped_lock lock(mutex_);
    const auto found = by_file_.find(file);
    return found == by_file_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Content> by_file_;
};

}  // namespace freezeframe
