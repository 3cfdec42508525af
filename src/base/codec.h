// The encoding of messages and of metadata on disk, derived from the structs themselves.
//
//   number, enum, time   little-endian, in its own width
//   string, list         u32 count, then the items
//   optional, variant    u8 (present or not, or which alternative), then the value
//   struct               u32 length, then its fields in order
//
// A decoder skips fields past those it knows and leaves missing ones at their defaults. So a
// struct may gain fields, and a variant alternatives, at the end and nowhere else.
#pragma once

#include <array>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/fail.h"

namespace freezeframe {
namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Args>
inline constexpr bool is_a<Template<Args...>, Template> = true;

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || is_a<T, std::chrono::duration> ||
    is_a<T, std::chrono::time_point>;

template <class T>
concept List = requires(T list) {
  list.resize(0);
  list.data();
};

// Bytes of an encoding that were not copied into it. They belong before the byte at `at`.
struct Splice {
  // Anything shorter is quicker to copy.
  static constexpr std::size_t size_min = 4096;

  std::size_t at = 0;
  SharedBytes bytes;
};

class Writer {
 public:
  // Given `splices`, it adds long SharedBytes to those in place of copying them.
  // NOLINTNEXTLINE(*-member-init): what is staged is written before it is read.
  explicit Writer(Bytes& out, std::vector<Splice>* splices = nullptr)
      : out_(out), splices_(splices) {}

  // Of `out`, and of what this has spliced.
  std::size_t size() const { return out_.size() + spliced_; }

  template <class T>
  void put(const T& value) {
    stage(value);
    unstage();
  }

 private:
  // Growing a vector costs a call, which is far more than storing a number does.
  static constexpr std::size_t staged_max = 512;

  std::size_t end() const { return out_.size() + staged_size_; }

  template <class T>
  void stage(const T& value) {
    if constexpr (Scalar<T>) {
      if (staged_size_ + sizeof value > staged_max) unstage();
      store(staged_.data() + staged_size_, value);
      staged_size_ += sizeof value;
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      stage_shared(value);
    } else if constexpr (List<T>) {
      stage_list(std::span(value.data(), value.size()));
    } else if constexpr (is_a<T, std::optional>) {
      stage(value.has_value());
      if (value) stage(*value);
    } else if constexpr (is_a<T, std::variant>) {
      stage(static_cast<std::uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { this->stage(alternative); }, value);
    } else {
      const std::size_t start = end();
      stage(std::uint32_t{0});
      const std::size_t before = end() + spliced_;
      boost::pfr::for_each_field(value, [this](const auto& field) { this->stage(field); });
      store(start < out_.size() ? &out_[start] : staged_.data() + (start - out_.size()),
            static_cast<std::uint32_t>(end() + spliced_ - before));
    }
  }

  template <class T>
  void stage_list(std::span<const T> items) {
    stage(static_cast<std::uint32_t>(items.size()));
    if constexpr (Scalar<T>) {
      stage_bytes({reinterpret_cast<const std::uint8_t*>(items.data()), items.size_bytes()});
    } else {
      for (const T& item : items) stage(item);
    }
  }

  void stage_shared(const SharedBytes& bytes) {
    if (splices_ == nullptr || bytes.size() < Splice::size_min) return stage_list(bytes.span());
    stage(static_cast<std::uint32_t>(bytes.size()));
    splices_->push_back({end(), bytes});
    spliced_ += bytes.size();
  }

  void stage_bytes(ByteSpan bytes) {
    if (staged_size_ + bytes.size() > staged_max) {
      unstage();
      out_.insert(out_.end(), bytes.begin(), bytes.end());
    } else {
      std::ranges::copy(bytes, staged_.data() + staged_size_);
      staged_size_ += bytes.size();
    }
  }

  [[gnu::noinline]] void unstage() {
    out_.insert(out_.end(), staged_.data(), staged_.data() + std::exchange(staged_size_, 0));
  }

  Bytes& out_;
  std::vector<Splice>* splices_;
  std::size_t spliced_ = 0;
  std::size_t staged_size_ = 0;
  std::array<std::uint8_t, staged_max> staged_;  // These follow `out`, within one `put`.
};

// Safe on any bytes. After the first fault it reads zeros, and `ok` is false.
class Reader {
 public:
  // If `in` lies within `whole`, a SharedBytes that is most of that is not copied.
  explicit Reader(ByteSpan in, const SharedBytes* whole = nullptr) : in_(in), whole_(whole) {}

  bool ok() const { return ok_; }
  bool at_end() const { return in_.empty(); }
  std::size_t left() const { return in_.size(); }

  template <class T>
  T next() {
    T value{};
    get(value);
    return value;
  }

  ByteSpan take(std::size_t size) {
    if (size > in_.size()) return refuse();
    const ByteSpan taken = in_.first(size);
    in_ = in_.subspan(size);
    return taken;
  }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = next<std::uint8_t>() != 0;
    } else if constexpr (Scalar<T>) {
      if (const ByteSpan bytes = take(sizeof value); !bytes.empty()) value = load<T>(bytes.data());
    } else if constexpr (std::is_same_v<T, SharedBytes>) {
      value = shared(take(next<std::uint32_t>()));
    } else if constexpr (List<T>) {
      get_list(value);
    } else if constexpr (is_a<T, std::optional>) {
      value.reset();
      if (next<bool>()) value = next<typename T::value_type>();
    } else if constexpr (is_a<T, std::variant>) {
      get_variant(value);
    } else {
      get_struct(value);
    }
  }

 private:
  // An empty struct takes four bytes but may fill hundreds in memory. This bounds what forged
  // bytes can make a decoder allocate, far above anything that real ones need.
  static constexpr std::size_t memory_per_byte_max = 16;
  static constexpr std::size_t memory_allowance = 1 << 20;

  SharedBytes shared(ByteSpan bytes) const {
    if (bytes.empty()) return {};
    const bool is_most = whole_ != nullptr && bytes.size() >= whole_->size() / 8 * 7;
    return is_most ? whole_->share(bytes) : SharedBytes(bytes);
  }

  template <class T>
  void get_list(T& list) {
    using Item = typename T::value_type;
    const std::size_t count = next<std::uint32_t>();
    if (count > in_.size() || count * sizeof(Item) > memory_left_) {
      refuse();
      return;
    }
    memory_left_ -= count * sizeof(Item);
    list.resize(count);
    if constexpr (Scalar<Item>) {
      const ByteSpan bytes = take(count * sizeof(Item));
      if (!bytes.empty()) std::memcpy(static_cast<void*>(list.data()), bytes.data(), bytes.size());
    } else {
      for (Item& item : list) get(item);
    }
  }

  template <class T>
  void get_variant(T& value) {
    const auto which = next<std::uint8_t>();
    if (which >= std::variant_size_v<T>) {
      refuse();
      return;
    }
    boost::mp11::mp_with_index<std::variant_size_v<T>>(
        which, [&](auto index) { this->get(value.template emplace<decltype(index)::value>()); });
  }

  template <class T>
  void get_struct(T& value) {
    const ByteSpan fields = take(next<std::uint32_t>());
    const ByteSpan rest = std::exchange(in_, fields);
    boost::pfr::for_each_field(value, [this](auto& field) {
      if (!at_end()) this->get(field);
    });
    in_ = ok_ ? rest : ByteSpan();
  }

  ByteSpan refuse() {
    ok_ = false;
    in_ = {};
    return {};
  }

  ByteSpan in_;
  const SharedBytes* whole_;
  std::size_t memory_left_ = memory_allowance + memory_per_byte_max * in_.size();
  bool ok_ = true;
};

}  // namespace codec

template <class T>
Bytes serialize(const T& value) {
  Bytes out;
  codec::Writer(out).put(value);
  return out;
}

// Checks the form alone: an enum may come back with any number.
template <class T>
Result<T> deserialize(ByteSpan bytes, const SharedBytes* whole = nullptr) {
  codec::Reader reader(bytes, whole);
  Result<T> value{tl::in_place};
  reader.get(*value);
  if (!reader.ok() || !reader.at_end()) {
    return fail(ErrorCode::invalid, "{} bytes are cut short or malformed", bytes.size());
  }
  return value;
}

}  // namespace freezeframe
