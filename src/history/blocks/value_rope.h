// One sensor's values, end to end, while they still lie in the batches that brought them. So they
// are fetched from memory once, just before they are packed.
#pragma once

#include "base/bytes.h"

namespace freezeframe::storage {

// It borrows its bytes. Offsets count them from the first.
class ValueRope {
 private:
  struct Stretch {
    const std::uint8_t* past = nullptr;  // Just past its bytes.
    std::uint64_t end = 0;               // The offset of that.

    const std::uint8_t* at(std::uint64_t offset) const { return past - (end - offset); }
  };

 public:
  // So many bytes may be read past each stretch, and written past a copy.
  static constexpr std::size_t slack = 64;

  // Brings some of a rope's bytes into the cache, a part at a time. The processor can wait for only
  // so many at once, so other work should come between the parts.
  class Lookahead {
   public:
    static constexpr std::size_t parts = 4;

    void fetch_part();

   private:
    friend ValueRope;
    const Stretch* next_ = nullptr;
    std::uint64_t at_ = 0;
    std::uint64_t end_ = 0;
    std::uint64_t part_size_ = 0;
  };

  bool has_room() const { return stretches_.size() < stretches_.capacity(); }
  void reserve(std::size_t stretches) { stretches_.reserve(stretches); }
  std::size_t stretches() const { return stretches_.size(); }

  // The bytes before `past` take the rope to that size.
  [[gnu::always_inline]] void append(const std::uint8_t* past, std::uint64_t size) {
    stretches_.push_back({past, size});
  }

  // In place of that, if they follow the last bytes in memory too. Otherwise it returns false.
  [[gnu::always_inline]] bool lengthen(const std::uint8_t* past, std::uint64_t size) {
    if (stretches_.empty()) return false;
    Stretch& last = stretches_.back();
    if (reinterpret_cast<std::uintptr_t>(past) - reinterpret_cast<std::uintptr_t>(last.past) !=
        size - last.end) {
      return false;
    }
    last = {past, size};
    return true;
  }

  void append(const ValueRope& other, std::uint64_t first, std::uint64_t end);
  void shorten_to(std::uint64_t size);

  // These must have come in one stretch.
  ByteSpan bytes(std::uint64_t first, std::size_t size) const {
    return size == 0 ? ByteSpan() : ByteSpan(stretch_of(first)->at(first), size);
  }

  // The same for offsets that never fall, at less cost.
  class Cursor {
   public:
    explicit Cursor(const ValueRope& rope) : stretch_(rope.stretches_.data()) {}

    const std::uint8_t* past(std::uint64_t end) {
      while (stretch_->end < end) ++stretch_;
      return stretch_->at(end);
    }

   private:
    const Stretch* stretch_;
  };

  void copy(std::uint64_t first, std::uint64_t end, std::uint8_t* to) const;
  Lookahead look_ahead(std::uint64_t first, std::uint64_t end) const;
  void prefetch_stretches() const;
  [[gnu::always_inline]] void prefetch_end() const {
    __builtin_prefetch(stretches_.data() + stretches_.size(), 1);
  }

 private:
  const Stretch* stretch_of(std::uint64_t offset) const;
  static void copy_from(const Stretch* stretch, std::uint64_t first, std::uint64_t end,
                        std::uint8_t* to);

  std::vector<Stretch> stretches_;
};

}  // namespace freezeframe::storage
