// Bounded memory for what has been worked out from files and sections, which never change.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "wire/copy_messages.h"

namespace freezeframe::storage {

// Any thread may use it.
template <class T>
class FileCache {
 public:
  std::shared_ptr<const T> find(FileName name) const {
    const std::lock_guard lock(mutex_);
    const auto found = items_.find(name);
    return found != items_.end() ? found->second : nullptr;
  }

  // Names are checksums, so the least is as good a choice to drop as one at random.
  std::shared_ptr<const T> add(FileName name, T item) {
    auto shared = std::make_shared<const T>(std::move(item));
    const std::lock_guard lock(mutex_);
    for (; bytes_ > bytes_max; items_.erase(items_.begin())) {
      bytes_ -= items_.begin()->second->bytes();
    }
    if (items_.emplace(name, shared).second) bytes_ += shared->bytes();
    return shared;
  }

  template <class Wanted>
  void keep_only(Wanted wanted) {
    const std::lock_guard lock(mutex_);
    std::erase_if(items_, [&](const auto& item) {
      if (wanted(item.first)) return false;
      bytes_ -= item.second->bytes();
      return true;
    });
  }

 private:
  // The outlines of a thousand files of 400 sensors: 250 million late records.
  static constexpr std::size_t bytes_max = 32 << 20;

  mutable std::mutex mutex_;
  std::map<FileName, std::shared_ptr<const T>> items_;
  std::size_t bytes_ = 0;
};

// Keeps the last few alive, for sections that point to them weakly. Any thread may use it.
template <class T>
class Recent {
 public:
  explicit Recent(std::size_t bytes_max) : bytes_max_(bytes_max) {}

  void keep(std::shared_ptr<const T> item) {
    const std::lock_guard lock(mutex_);
    bytes_ += kept_.emplace_back(std::move(item))->bytes();
    for (; bytes_ > bytes_max_; kept_.pop_front()) bytes_ -= kept_.front()->bytes();
  }

 private:
  const std::size_t bytes_max_;
  std::mutex mutex_;
  std::deque<std::shared_ptr<const T>> kept_;
  std::size_t bytes_ = 0;
};

}  // namespace freezeframe::storage
