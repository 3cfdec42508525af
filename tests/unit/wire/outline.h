// How a type is encoded, as text. It needs only the codec, so an earlier release can compile it.
//
//   8, f8     an integer or a time, and a float, of so many bytes
//   [x] (x)   a list and an optional
//   <x y>     a variant
//   {x y}     a struct
#pragma once

#include <string>

#include "base/codec.h"

namespace freezeframe {

template <class T>
void add_outline(std::string& text) {
  using namespace boost::mp11;
  if constexpr (codec::Scalar<T>) {
    if (std::is_floating_point_v<T>) text += 'f';
    text += std::to_string(sizeof(T));
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    add_outline<Bytes>(text);
  } else if constexpr (codec::List<T> || codec::is_a<T, std::optional>) {
    text += codec::List<T> ? '[' : '(';
    add_outline<typename T::value_type>(text);
    text += codec::List<T> ? ']' : ')';
  } else if constexpr (codec::is_a<T, std::variant>) {
    text += '<';
    mp_for_each<mp_transform<mp_identity, mp_rename<T, mp_list>>>(
        [&]<class Each>(mp_identity<Each>) { add_outline<Each>(text += '\n'); });
    text += '>';
  } else {
    text += '{';
    const T value{};
    boost::pfr::for_each_field(value, [&]<class Each>(const Each&) { add_outline<Each>(text); });
    text += '}';
  }
}

}  // namespace freezeframe
