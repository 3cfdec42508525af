// A table by sensor id. It takes room only around the ids that are used, which may be a few among
// millions.
#pragma once

#include <array>
#include <memory>
#include <vector>

namespace freezeframe {

// An item stays where it is, and starts as `T()`.
template <class T>
class IdTable {
 public:
  IdTable() = default;
  IdTable(IdTable&&) noexcept = default;
  IdTable& operator=(IdTable&&) noexcept = default;
  IdTable(const IdTable& other) : pages_(other.pages_.size()) {
    for (std::size_t page = 0; page < pages_.size(); ++page) {
      if (other.pages_[page]) pages_[page] = std::make_unique<Page>(*other.pages_[page]);
    }
  }
  IdTable& operator=(const IdTable& other) { return *this = IdTable(other); }
  ~IdTable() = default;

  // Null only if the item has never been used.
  const T* find(std::size_t id) const {
    const std::size_t page = id / page_size;
    return page < pages_.size() && pages_[page] ? &(*pages_[page])[id % page_size] : nullptr;
  }

  const T& operator[](std::size_t id) const {
    const T* item = find(id);
    return item != nullptr ? *item : unused;
  }

  T& operator[](std::size_t id) {
    if (id / page_size >= pages_.size()) pages_.resize(id / page_size + 1);
    std::unique_ptr<Page>& page = pages_[id / page_size];
    if (!page) page = std::make_unique<Page>();
    return (*page)[id % page_size];
  }

  // No id from this on has been used.
  std::size_t end() const { return pages_.size() * page_size; }

  // The first id from this one on that may have been used, or else one not below `end`.
  std::size_t next(std::size_t id) const {
    while (id < end() && !pages_[id / page_size]) id = (id / page_size + 1) * page_size;
    return id;
  }

 private:
  static constexpr std::size_t page_size = 256;
  using Page = std::array<T, page_size>;

  inline static const T unused{};

  std::vector<std::unique_ptr<Page>> pages_;
};

}  // namespace freezeframe
